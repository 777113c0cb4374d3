//! Connection and message hooks.

use std::io;
use std::sync::Arc;

use cistern_node::internal::{
    ConnectionHook, MessageHook, MessageSender, RemoteEndpoint, TransportConfig, WrappedConnection,
};
use cistern_protocol::{Control, Event, Message, PeerKey, RequestId};
use futures_util::future::BoxFuture;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::harness::*;

struct ClosureHook<Wrap>(Wrap);

impl<Wrap: Fn(TcpStream) -> io::Result<WrappedConnection> + Send + Sync> ConnectionHook
    for ClosureHook<Wrap>
{
    fn wrap_connection(&self, stream: TcpStream, _remote: RemoteEndpoint) -> io::Result<WrappedConnection> {
        self.0(stream)
    }
}

fn create_hooked_config(
    wrap: impl Fn(TcpStream) -> io::Result<WrappedConnection> + Send + Sync + 'static,
) -> TransportConfig {
    TransportConfig { connection_hook: Some(Arc::new(ClosureHook(wrap))), ..create_config(2) }
}

fn create_intercepted_config(hook: impl MessageHook + Clone + Sync + 'static) -> TransportConfig {
    create_hooked_config(move |stream| {
        Ok(WrappedConnection { stream: Box::new(stream), message_hook: Some(Box::new(hook.clone())) })
    })
}

#[tokio::test]
async fn hook_refuses_a_connection() {
    let mut client = Endpoint::bind(&create_hooked_config(|_| Err(io::Error::other("partitioned"))));
    let server = Endpoint::bind(&create_config(3));
    client.transport.dial(server.get_address());
    assert!(
        matches!(client.receive_event().await, Event::DialFailed { cause, .. } if cause == "partitioned")
    );
}

#[tokio::test]
async fn payloads_survive_a_stream_that_moves_few_bytes_at_a_time() {
    let config = create_hooked_config(|mut stream| {
        let (near_end, mut far_end) = tokio::io::duplex(997);
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut far_end).await });
        Ok(WrappedConnection { stream: Box::new(near_end), message_hook: None })
    });
    let (mut client, mut server) = connect_pair(&config, &config).await;
    deliver_request(&mut client, &mut server, 1, 200_000).await;
    server.transport.send_message(CONNECTION, create_data(1, 200_000));
    assert_data(&server.run_during(client.receive_message()).await, 1, 200_000);
}

/// Drops the data of request 1, and sends other data later and one byte shorter.
#[derive(Clone)]
struct DataChanger;

impl MessageHook for DataChanger {
    fn intercept_outbound(&mut self, message: Message, sender: &MessageSender) -> BoxFuture<'static, ()> {
        let sender = sender.clone();
        Box::pin(async move {
            tokio::task::yield_now().await;
            if let Message::Data { id: RequestId(id @ 2..), payload } = message {
                sender.send(create_data(id, payload.len() - 1)).await;
            }
        })
    }
}

#[tokio::test]
async fn data_is_reported_as_sent_whether_a_hook_drops_or_changes_it() {
    let (mut client, mut server) =
        connect_pair(&create_config(3), &create_intercepted_config(DataChanger)).await;
    for id in [1, 2] {
        deliver_request(&mut client, &mut server, id, 100).await;
        server.transport.send_message(CONNECTION, create_data(id, 100));
        assert!(matches!(server.receive_event().await, Event::DataSent { id: sent, .. } if sent.0 == id));
    }
    assert_data(&client.receive_message().await, 2, 99);
}

/// Sends a request of its own, and reports the payloads that it sees.
#[derive(Clone)]
struct Requester(mpsc::UnboundedSender<usize>);

impl MessageHook for Requester {
    fn handle_connected(&mut self, _peer: PeerKey, sender: &MessageSender) {
        drop(sender.send(Message::Control(Control::Request { id: RequestId(99), request: REQUEST })));
    }

    fn observe_inbound(&mut self, message: &Message, _sender: &MessageSender) {
        if let Message::Data { payload, .. } = message {
            self.0.send(payload.len()).unwrap();
        }
    }
}

#[tokio::test]
async fn response_to_a_hooks_request_goes_to_the_hook_only() {
    let (size_sender, mut sizes) = mpsc::unbounded_channel();
    let (mut client, mut server) =
        connect_pair(&create_intercepted_config(Requester(size_sender)), &create_config(3)).await;
    assert!(matches!(
        client.run_during(server.receive_message()).await,
        Message::Control(Control::Request { .. })
    ));
    server.transport.send_message(CONNECTION, create_data(99, 1 << 20));
    assert_eq!(server.run_during(client.run_during(sizes.recv())).await, Some(1 << 20));
    assert!(client.events.is_empty(), "{:?}", client.events);
}
