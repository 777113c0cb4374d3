//! One connection of a liar: which lies apply to each message. It does no I/O on the connection.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_code::DropletId;
use cistern_protocol::peers::{Hello, PeerRecord, PeeringMessage};
use cistern_protocol::{
    Announcement, Control, DropletOffer, Load, Message, Refusal, Request, RequestId, SymbolOffer,
};
use rand::RngExt;

use super::delivery::{Delivery, Timing};
use super::greedy::GreedyClient;
use super::lie::Lie;
use super::response::{MIN_STALL_TIME, Response};
use super::trigger::Target;
use super::{Liar, tip};
use crate::link_log::{LinkRecord, RelayPayload};
use crate::random::SeededRng;
use crate::spec::{Behavior, PeerLieMode, TipLieMode};

/// The start of the reason with which a node closes the connection of a peer that it bans.
const BAN_REASON_PREFIX: &str = "banned";
/// A greedy client ignores the server's retry time. This delay only keeps it from spinning on loopback.
const GREEDY_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The state of one connection of a liar.
pub struct Session {
    pub(super) liar: Arc<Liar>,
    pub(super) rng: SeededRng,
    /// How long the next stalled response takes.
    pub(super) stall_time: Duration,
    /// The requests that are refused once the peer cancels them.
    pub(super) withheld_ids: HashSet<RequestId>,
    target: Target,
    /// The peer's requests that the node has not answered yet.
    requests: HashMap<RequestId, Request>,
    /// The `max_count` of the peer's last query.
    max_record_count: usize,
    /// The node's last true announcement, and the lies that it was sent with.
    announced: Option<(Announcement, Vec<Lie>)>,
    greedy: GreedyClient,
}

impl Session {
    pub(super) fn new(liar: Arc<Liar>, ip: IpAddr, rng: SeededRng) -> Self {
        Self {
            liar,
            rng,
            stall_time: MIN_STALL_TIME,
            withheld_ids: HashSet::new(),
            target: Target { ip, served_bytes: 0 },
            requests: HashMap::new(),
            max_record_count: 0,
            announced: None,
            greedy: GreedyClient::default(),
        }
    }

    /// Notes a message from the peer, and returns the messages that the liar sends of its own accord.
    pub fn handle_inbound(&mut self, message: &Message) -> Vec<Delivery> {
        let (mut greedy_timing, mut false_offer, mut refusal) = (Timing::Immediate, None, None);
        if self.find_rate(Lie::RotateKeys).is_some() {
            let victim = self.liar.peers.find_honest_address(self.target.ip);
            self.liar.identity.rotate_expired_key(self.liar.environment.get_unix_ms(), victim);
        }
        match message {
            Message::Data { id, payload } => {
                let is_greedy = self.greedy.record_response(*id);
                self.record_download(is_greedy, payload.len() as u64);
            }
            Message::Control(Control::Refuse { id, .. }) if self.greedy.record_response(*id) => {
                greedy_timing = Timing::Delay(GREEDY_RETRY_DELAY);
            }
            Message::Control(Control::Request { id, request }) => {
                _ = self.requests.insert(*id, request.clone())
            }
            Message::Control(Control::Cancel { id }) => {
                self.stall_time = MIN_STALL_TIME;
                refusal = self.withheld_ids.take(id).map(|id| {
                    Delivery::from_message(Message::Control(Control::Refuse {
                        id,
                        refusal: Refusal::Cancelled,
                    }))
                });
            }
            Message::Control(Control::Announce(announcement)) => {
                self.greedy.record_announcement(announcement)
            }
            // An offer shows which epoch the peer is rebuilding.
            Message::Control(Control::Symbols(offer)) => false_offer = self.claim_all_symbols(offer),
            Message::Control(Control::Droplets(offer)) => false_offer = self.repeat_droplet_offer(offer),
            Message::Control(Control::Peering(message)) => {
                self.observe_peering(message);
                false_offer = self.renew_false_request(message);
            }
            Message::Control(_) => {}
        }
        let greedy_behavior = self.liar.behaviors.iter().find_map(|&(lie, _)| match lie {
            Lie::Greedy(mode) => Some((mode, self.find_rate(lie)?)),
            _ => None,
        });
        let requests =
            greedy_behavior.map(|(mode, rate)| self.greedy.create_requests(mode, rate, &mut self.rng));
        let requests = requests.filter(|messages| !messages.is_empty());
        let requests = requests.map(|messages| Delivery { messages, timing: greedy_timing });
        self.renew_announcement().into_iter().chain(requests).chain(false_offer).chain(refusal).collect()
    }

    /// Returns what the peer gets instead of the node's `message`.
    pub fn handle_outbound(&mut self, message: Message) -> Delivery {
        match message {
            Message::Data { id, payload } => self.answer_request(id, Ok(payload)),
            Message::Control(Control::Refuse { id, refusal }) => self.answer_request(id, Err(refusal)),
            Message::Control(Control::Announce(announcement)) => self.send_announcement(*announcement),
            Message::Control(Control::Peering(PeeringMessage::Records(records))) => {
                self.answer_query(records)
            }
            Message::Control(Control::Peering(PeeringMessage::Hello(hello))) => self.send_hello(hello),
            Message::Control(Control::Peering(message)) if self.replaces_false_request(&message) => {
                Delivery::default()
            }
            Message::Control(Control::Pieces { .. }) if self.shows_stale_tip() => Delivery::default(),
            message => Delivery::from_message(message),
        }
    }

    fn observe_peering(&mut self, message: &PeeringMessage) {
        let peers = &self.liar.peers;
        match message {
            PeeringMessage::Hello(hello) => {
                peers.observe_records(hello.record.clone().map(Arc::new).as_slice());
                self.max_record_count = hello.query.as_ref().map_or(0, |query| query.max_count.into());
            }
            PeeringMessage::Query(query) => self.max_record_count = query.max_count.into(),
            PeeringMessage::Records(records) => peers.observe_records(records),
            PeeringMessage::Goodbye(reason) if reason.starts_with(BAN_REASON_PREFIX) => {
                if let Some(victim) = peers.find_honest_address(self.target.ip)
                    && self.draw_is_active(Lie::Reidentify)
                {
                    self.liar.identity.request_restart(victim);
                }
            }
            _ => {}
        }
    }

    fn answer_request(&mut self, id: RequestId, true_result: Result<Buffer, Refusal>) -> Delivery {
        let request = self.requests.remove(&id).expect("the node answers only requests that the hook saw");
        let lies = self.draw_lies(Some(&request));
        let result = true_result.as_ref().map(|payload| payload.to_vec()).map_err(|refusal| *refusal);
        if let Ok(payload) = &result {
            self.target.served_bytes += self.liar.environment.get_wire_bytes(payload);
            if self.liar.behaviors.iter().any(|(lie, _)| matches!(lie, Lie::Mislabel | Lie::Duplicate)) {
                self.liar.served.lock().insert(&request, payload);
            }
        }
        let mut response = Response { id, request, result, copy_count: 1, timing: Timing::Immediate };
        lies.into_iter().for_each(|lie| self.falsify_response(lie, &mut response));
        if let Ok(payload) = true_result
            && response.delivers_payload(&payload)
        {
            self.record_link(LinkRecord::TruePayload(
                self.target.ip,
                self.liar.environment.get_wire_bytes(&payload),
            ));
        }
        response.into_delivery()
    }

    fn record_download(&self, is_greedy: bool, byte_count: u64) {
        let (progress, sender) = (self.liar.environment.get_progress(), self.target.ip);
        let Some(start_unix_ms) = progress.start_unix_ms.filter(|_| progress.has_unfinished_joiner()) else {
            return;
        };
        let time_s = self.liar.environment.get_unix_ms().saturating_sub(start_unix_ms) as f64 / 1000.0;
        self.record_link(if is_greedy {
            LinkRecord::GreedyPayload(sender, byte_count)
        } else {
            LinkRecord::RelayPayload(RelayPayload { sender, time_s, byte_count })
        });
    }

    fn record_link(&self, record: LinkRecord) {
        if self.liar.environment.get_progress().start_unix_ms.is_some() {
            self.liar.environment.record_link(self.liar.address, record);
        }
    }

    fn answer_query(&mut self, mut records: Vec<Arc<PeerRecord>>) -> Delivery {
        self.liar.peers.observe_records(&records);
        for lie in self.draw_lies(None) {
            match lie {
                Lie::Peer(mode) => {
                    records = self.liar.peers.list_records(mode, self.max_record_count, &mut self.rng)
                }
                Lie::Corrupt => {
                    records.iter_mut().for_each(|record| Arc::make_mut(record).signature[1][0] ^= 1)
                }
                Lie::Withhold(_) => records.clear(),
                Lie::Stall(_) => return Delivery::default(),
                _ => {}
            }
        }
        Delivery::from_message(Message::Control(Control::Peering(PeeringMessage::Records(records))))
    }

    fn send_hello(&mut self, mut hello: Box<Hello>) -> Delivery {
        self.liar.peers.observe_records(hello.record.clone().map(Arc::new).as_slice());
        if self.draw_is_active(Lie::Peer(PeerLieMode::Impersonate)) {
            hello.record = self.liar.peers.choose_victim(&mut self.rng).or(hello.record);
        }
        Delivery::from_message(Message::Control(Control::Peering(PeeringMessage::Hello(hello))))
    }

    fn send_announcement(&mut self, mut announcement: Announcement) -> Delivery {
        self.announced =
            Some((announcement.clone(), self.iter_announcement_lies().map(|(lie, _)| *lie).collect()));
        // The lowest load attracts the most requests.
        if self.liar.behaviors.iter().any(|(_, behavior)| self.liar.is_triggered(behavior, self.target)) {
            announcement.load = Load::Idle;
        }
        let mut tips = self.liar.tips.lock();
        announcement.tip.into_iter().for_each(|tip| tips.record_tip(tip));
        for (lie, behavior) in self.iter_announcement_lies() {
            match *lie {
                Lie::Tip(mode) => tips.falsify_announcement(mode, &mut announcement),
                Lie::Certificate(_) => announcement.certificate_weight = u64::MAX,
                _ => tip::claim_all_holdings(&mut announcement, behavior.droplets.is_none()),
            }
        }
        Delivery::from_message(Message::Control(Control::Announce(Box::new(announcement))))
    }

    fn shows_stale_tip(&self) -> bool {
        self.iter_announcement_lies()
            .any(|(lie, _)| matches!(lie, Lie::Tip(TipLieMode::Frozen | TipLieMode::Lagging)))
    }

    /// A `withhold` liar answers an offer with one of every symbol, unless that one is full: two liars would not stop.
    fn claim_all_symbols(&self, offer: &SymbolOffer) -> Option<Delivery> {
        let bitmap = vec![u8::MAX; offer.bitmap.len()];
        let is_withholding = self.iter_announcement_lies().any(|(lie, _)| matches!(lie, Lie::Withhold(_)));
        (is_withholding && bitmap != offer.bitmap).then(|| {
            Delivery::from_message(Message::Control(Control::Symbols(SymbolOffer { bitmap, ..*offer })))
        })
    }

    /// A `withhold` liar claims the other droplets of each slice that arrives at its peer, as held and as arriving. It
    /// ignores an offer of the same kind.
    fn repeat_droplet_offer(&self, offer: &DropletOffer) -> Option<Delivery> {
        let slices = offer.arriving.iter().map(|droplet| droplet.slice);
        let droplets = Vec::from_iter(slices.flat_map(DropletId::list_slice));
        let is_withholding = self.iter_announcement_lies().any(|(lie, _)| matches!(lie, Lie::Withhold(_)));
        (is_withholding && !droplets.is_empty() && offer.droplets != offer.arriving).then(|| {
            let offer = DropletOffer { epoch: offer.epoch, arriving: droplets.clone(), droplets };
            Delivery::from_message(Message::Control(Control::Droplets(offer)))
        })
    }

    /// Announces again if a trigger has passed since the node last announced.
    fn renew_announcement(&mut self) -> Option<Delivery> {
        let (announcement, lies) = self.announced.as_ref()?;
        if self.iter_announcement_lies().map(|(lie, _)| lie).eq(lies) {
            return None;
        }
        Some(self.send_announcement(Announcement {
            clock_unix_ms: self.liar.environment.get_unix_ms(),
            ..announcement.clone()
        }))
    }

    /// These ignore `rate`, because a claim that comes and goes would contradict itself.
    fn iter_announcement_lies(&self) -> impl Iterator<Item = &(Lie, Behavior)> {
        self.liar.behaviors.iter().filter(|(lie, behavior)| {
            matches!(lie, Lie::Tip(_) | Lie::Withhold(_) | Lie::Certificate(_))
                && self.liar.is_triggered(behavior, self.target)
        })
    }

    /// Returns the lies that affect `request`, or a query for peer records if that is `None`.
    fn draw_lies(&mut self, request: Option<&Request>) -> Vec<Lie> {
        let Self { liar, target, rng, .. } = self;
        (liar.behaviors.iter())
            .filter(|entry| {
                liar.is_triggered(&entry.1, *target) && liar.matches_filters(entry, *target, request)
            })
            .filter(|(_, behavior)| rng.random_bool(behavior.rate))
            .map(|(lie, _)| *lie)
            .collect()
    }

    /// Returns the rate of `lie` if the node has that behavior and its triggers have passed.
    pub(super) fn find_rate(&self, lie: Lie) -> Option<f64> {
        (self.liar.behaviors.iter())
            .find(|(own_lie, behavior)| *own_lie == lie && self.liar.is_triggered(behavior, self.target))
            .map(|(_, behavior)| behavior.rate)
    }

    fn draw_is_active(&mut self, lie: Lie) -> bool {
        self.find_rate(lie).is_some_and(|rate| self.rng.random_bool(rate))
    }
}
