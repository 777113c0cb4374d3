//! Decides whether a behavior applies to a peer and to a request.

use std::net::IpAddr;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT};
use cistern_protocol::Request;

use super::Liar;
use super::lie::Lie;
use crate::spec::{Behavior, DropletClass, RequestClass};

/// The fraction of an epoch by which progress may fall short of an epoch boundary that it has reached.
const EPOCH_SIZE_TOLERANCE: f64 = 0.05;

/// The peer at the other end of a connection.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub(super) ip: IpAddr,
    /// The payload bytes sent to it on this connection.
    pub(super) served_bytes: u64,
}

/// Classifies a data request; `None` stands for a query for peer records.
pub(super) fn get_request_class(request: Option<&Request>) -> RequestClass {
    match request {
        None => RequestClass::Peers,
        Some(
            Request::Headers { .. }
            | Request::Manifest { .. }
            | Request::Statement(_)
            | Request::SliceHashes { .. },
        ) => RequestClass::Headers,
        Some(
            Request::CertificateIndex { .. }
            | Request::Certificates { .. }
            | Request::CertificateShards { .. }
            | Request::ArchivedShard { .. },
        ) => RequestClass::Headers,
        Some(Request::Bodies { .. } | Request::BodyPiece { .. }) => RequestClass::Blocks,
        Some(
            Request::Droplet { .. }
            | Request::ProvenDroplet { .. }
            | Request::DropletHashes { .. }
            | Request::RepairList { .. },
        ) => RequestClass::Droplets,
        Some(Request::DropletRange { .. } | Request::DropletSample { .. }) => RequestClass::Audits,
    }
}

impl Liar {
    /// Returns whether every trigger of `behavior` has passed. A trigger of 0 has passed before the run starts.
    pub(super) fn is_triggered(&self, behavior: &Behavior, target: Target) -> bool {
        let get_run_time_s = || {
            let start_unix_ms = self.environment.get_progress().start_unix_ms;
            start_unix_ms.map_or(0.0, |start_unix_ms| {
                self.environment.get_unix_ms().saturating_sub(start_unix_ms) as f64 / 1000.0
            })
        };
        target.served_bytes >= behavior.after_bytes
            && (behavior.after_s == 0.0 || get_run_time_s() >= behavior.after_s)
            && (behavior.after_progress == 0.0 || self.get_progress(target) >= Some(behavior.after_progress))
    }

    /// Returns whether `request` passes the filters of `behavior`.
    pub(super) fn matches_filters(
        &self,
        (lie, behavior): &(Lie, Behavior),
        target: Target,
        request: Option<&Request>,
    ) -> bool {
        let (epoch, droplet) = match request {
            Some(
                &(Request::Droplet { epoch, droplet }
                | Request::ProvenDroplet { epoch, droplet, .. }
                | Request::DropletRange { epoch, droplet, .. }
                | Request::DropletSample { epoch, droplet, .. }),
            ) => (Some(epoch), Some(droplet)),
            Some(Request::Headers { heights } | Request::Bodies { heights }) if behavior.epochs.is_some() => {
                (self.graphs.find_epoch(heights.start), None)
            }
            Some(&Request::BodyPiece { height, .. }) if behavior.epochs.is_some() => {
                (self.graphs.find_epoch(height), None)
            }
            _ => (None, None),
        };
        let matches_class = |&class: &DropletClass| {
            epoch.zip(droplet).is_some_and(|(epoch, droplet)| self.is_in_class(class, target, epoch, droplet))
        };
        behavior
            .requests
            .as_deref()
            .unwrap_or(lie.get_default_requests())
            .contains(&get_request_class(request))
            && behavior
                .epochs
                .as_ref()
                .is_none_or(|epochs| epoch.is_some_and(|epoch| epochs.contains(&epoch)))
            && behavior.droplets.as_ref().is_none_or(|classes| classes.iter().any(matches_class))
    }

    fn is_in_class(&self, class: DropletClass, target: Target, epoch: u64, droplet: DropletId) -> bool {
        let get_stalled_degree = || self.graphs.get_stalled_degree(epoch, droplet).unwrap_or(0);
        match class {
            DropletClass::DegreeOne => droplet.slot == 0,
            DropletClass::Soliton => (1..SPARSE_SLOT_COUNT).contains(&droplet.slot),
            DropletClass::Dense => (SPARSE_SLOT_COUNT..SLICE_DROPLET_COUNT).contains(&droplet.slot),
            DropletClass::Repair => droplet.slot >= SLICE_DROPLET_COUNT,
            // Epochs have nearly equal sizes, so progress is proportional to the index of the next one.
            DropletClass::Blocking => (self.get_progress(target)).is_some_and(|progress| {
                epoch as f64 <= progress * self.graphs.get_epoch_count() as f64 + EPOCH_SIZE_TOLERANCE
            }),
            DropletClass::Peelable => get_stalled_degree() == 1,
            DropletClass::Unpeelable => get_stalled_degree() > 1,
        }
    }

    /// Returns `None` for a peer that is not a joiner.
    fn get_progress(&self, target: Target) -> Option<f64> {
        self.environment.get_progress().joiners.get(&target.ip).copied()
    }
}
