//! Handshakes and the delivery of messages.

use cistern_node::internal::{TlsEndpoint, TransportConfig};
use cistern_protocol::{ConnectionId, Control, DialFailure, Event, Message, PeerKey, RequestId, wire};
use ed25519_dalek::SigningKey;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::harness::*;

const RECORD_BYTES: usize = 1 << 14;

#[tokio::test]
async fn handshake_authenticates_both_keys_and_dials_from_the_listen_ip() {
    let (mut client, mut server) = (Endpoint::bind(&create_config(2)), Endpoint::bind(&create_config(3)));
    client.transport.dial(server.get_address());
    let (client_event, server_event) = tokio::join!(client.receive_event(), server.receive_event());
    let derive_key = |byte| PeerKey(SigningKey::from_bytes(&[byte; 32]).verifying_key().to_bytes());

    let Event::Connected { key, address, is_outbound: true, .. } = client_event else {
        panic!("{client_event:?}")
    };
    assert_eq!((key, address), (derive_key(3), server.get_address()));
    let Event::Connected { key, address, is_outbound: false, .. } = server_event else {
        panic!("{server_event:?}")
    };
    assert_eq!((key, address.ip()), (derive_key(2), client.get_address().ip()));
}

#[tokio::test]
async fn dial_to_a_closed_port_fails_with_its_cause() {
    let mut client = Endpoint::bind(&create_config(2));
    // A socket that is bound but does not listen refuses connections, and keeps its port from other tests.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.3:0".parse().unwrap()).unwrap();
    client.transport.dial(socket.local_addr().unwrap());
    let event = client.receive_event().await;
    assert!(
        matches!(&event, Event::DialFailed { kind: DialFailure::Rejected, cause, .. } if cause.contains("refused")),
        "{event:?}"
    );
}

#[tokio::test]
async fn dial_to_a_listener_that_sends_nothing_is_a_handshake_timeout() {
    let mut client = Endpoint::bind(&create_config(2));
    let listener = std::net::TcpListener::bind("127.0.0.3:0").unwrap();
    client.transport.dial(listener.local_addr().unwrap());
    let event = client.receive_event().await;
    assert!(matches!(event, Event::DialFailed { kind: DialFailure::HandshakeTimeout, .. }), "{event:?}");
}

#[tokio::test]
async fn payloads_at_record_and_part_boundaries_arrive_intact_and_are_counted() {
    let (mut client, mut server) = connect_pair(&create_config(2), &create_config(3)).await;
    let sizes =
        [1, 2, 4, 18, 300].into_iter().flat_map(|count| count * RECORD_BYTES - 1..=count * RECORD_BYTES + 1);
    for (id, byte_count) in (0..).zip([0, 1].into_iter().chain(sizes)) {
        deliver_request(&mut client, &mut server, id, byte_count).await;
        server.transport.send_message(CONNECTION, create_data(id, byte_count));
        assert_data(&server.run_during(client.receive_message()).await, id, byte_count);
        assert!(matches!(server.receive_event().await, Event::DataSent { id: sent, .. } if sent.0 == id));
    }
    let (client, server) = (client.transport.get_counters(), server.transport.get_counters());
    assert_eq!(client.get_downloaded_bytes(), server.get_uploaded_bytes());
    assert_eq!(client.get_uploaded_bytes(), server.get_downloaded_bytes());
    assert!(client.get_downloaded_bytes() > 975 * RECORD_BYTES as u64);
}

#[tokio::test]
async fn control_message_overtakes_a_payload_that_is_in_transit() {
    let (mut client, mut server) = connect_pair(&create_config(2), &create_config(3)).await;
    let byte_count = 32 << 20;
    deliver_request(&mut client, &mut server, 1, byte_count).await;
    server.transport.send_message(CONNECTION, create_data(1, byte_count));
    for _ in 0..10 {
        server.run_ready_batch().await;
    }
    let is_progress = |event: &Event| matches!(*event, Event::SendProgress { id: RequestId(1), sent_bytes, .. } if sent_bytes < byte_count as u64);
    assert!(server.events.iter().all(is_progress), "DataSent must wait for the reader");
    assert!(!server.events.is_empty(), "the first write must give a SendProgress");
    server.transport.send_message(CONNECTION, create_cancel(2));

    server.run_during(client.run_batch()).await;
    assert!(matches!(
        server.run_during(client.receive_message()).await,
        Message::Control(Control::Cancel { .. })
    ));
    assert_data(&server.run_during(client.receive_message()).await, 1, byte_count);
}

#[tokio::test]
async fn disconnect_delivers_queued_control_messages_and_nothing_follows_it() {
    let (mut client, mut server) = connect_pair(&create_config(2), &create_config(3)).await;
    client.transport.send_message(CONNECTION, create_cancel(1));
    client.run_ready_batch().await;
    server.transport.send_message(CONNECTION, create_cancel(2));
    server.transport.disconnect(CONNECTION);
    server.transport.send_message(CONNECTION, create_cancel(3));

    server.expect_disconnection().await;
    assert!(matches!(client.receive_message().await, Message::Control(Control::Cancel { id: RequestId(2) })));
    client.expect_disconnection().await;
    server.run_ready_batch().await;
    assert!(server.events.is_empty());
}

#[tokio::test]
async fn port_is_free_right_after_shutdown() {
    let (_client, server) = connect_pair(&create_config(2), &create_config(3)).await;
    let config = TransportConfig { listen: server.get_address(), ..create_config(3) };
    server.transport.shutdown().await;
    assert_eq!(Endpoint::bind(&config).get_address(), config.listen);
}

#[tokio::test]
async fn records_interoperate_with_rustls_in_both_directions() {
    for has_aes_instructions in [true, false] {
        exchange_records(TlsEndpoint::with_cpu(&[9; 32], has_aes_instructions).unwrap()).await;
    }
}

#[tokio::test]
async fn chacha_is_negotiated_if_either_side_lacks_aes_instructions_and_both_have_it() {
    // `None` stands for release 0.2.0, which has only AES.
    let cases = [Some(true), Some(false), None];
    for (client, server) in cases.into_iter().flat_map(|client| cases.map(|server| (client, server))) {
        let create_endpoint = |case: Option<bool>| match case {
            Some(has_aes_instructions) => TlsEndpoint::with_cpu(&[9; 32], has_aes_instructions).unwrap(),
            None => TlsEndpoint::with_cipher_suites(&[9; 32], vec![TLS13_AES_128_GCM_SHA256]).unwrap(),
        };
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let name = ServerName::try_from("127.0.0.1").unwrap();
        let (stream, _) = tokio::try_join!(
            TlsConnector::from(create_endpoint(client).client).connect(name, client_stream),
            TlsAcceptor::from(create_endpoint(server).server).accept(server_stream)
        )
        .unwrap();
        let uses_aes = stream.get_ref().1.negotiated_cipher_suite() == Some(TLS13_AES_128_GCM_SHA256);
        assert_eq!(
            uses_aes,
            client.zip(server).is_none_or(|pair| pair == (true, true)),
            "{client:?}, {server:?}"
        );
    }
}

async fn exchange_records(peer: TlsEndpoint) {
    let mut node = Endpoint::bind(&create_config(2));
    let mut peer = node.run_during(connect_tls(node.get_address(), peer.client)).await.unwrap();
    assert!(matches!(node.receive_event().await, Event::Connected { .. }));
    let byte_count = 5 * RECORD_BYTES + 3;

    // rustls cuts records with no regard to frames, so they straddle both ends of the part.
    node.transport.send_request(CONNECTION, RequestId(1), REQUEST, byte_count as u64);
    let mut frames = Vec::new();
    wire::encode_data_start(RequestId(1), byte_count as u64, &mut frames);
    wire::encode_data_part_header(byte_count as u32, &mut frames);
    frames.extend_from_slice(&create_payload(byte_count));
    frames.extend(encode_cancel(2));
    let (first_half, second_half) = frames.split_at(frames.len() / 2);
    node.run_during(async { peer.write_all(first_half).await.and(peer.flush().await) }).await.unwrap();
    while node.events.is_empty() {
        node.run_batch().await;
    }
    let Event::DataStarted { id: RequestId(1), payload_bytes, .. } = node.events[0] else {
        panic!("no start")
    };
    assert_eq!(payload_bytes, byte_count as u64);
    assert!(matches!(node.events[1], Event::DataProgress { id: RequestId(1), received_bytes: 1.., .. }));
    node.run_during(async { peer.write_all(second_half).await.and(peer.flush().await) }).await.unwrap();
    assert_data(&node.receive_message().await, 1, byte_count);
    assert!(matches!(node.receive_message().await, Message::Control(Control::Cancel { .. })));

    node.transport.send_message(CONNECTION, create_data(3, byte_count));
    let read_plaintext = tokio::spawn(async move {
        let mut plaintext = Vec::new();
        // This fails unless the stream ends with close_notify.
        peer.read_to_end(&mut plaintext).await.map(|_| plaintext)
    });
    assert!(matches!(node.receive_event().await, Event::DataSent { .. }));
    node.transport.disconnect(CONNECTION);
    let plaintext = node.run_during(read_plaintext).await.unwrap().unwrap();
    let mut decoder = wire::FrameDecoder::new(cistern_code::BufferPool::new());
    decoder.expect_response(RequestId(3), byte_count as u64);
    let mut input = &plaintext[..];
    assert!(matches!(decoder.decode_next(&mut input), Ok(Some(Message::Control(Control::Request { .. })))));
    assert_data(&decoder.decode_next(&mut input).unwrap().unwrap(), 3, byte_count);
}

#[tokio::test]
async fn control_message_arrives_while_a_payload_is_stalled() {
    let mut node = Endpoint::bind(&create_config(2));
    let mut peer = node.connect_raw_peer().await;
    node.transport.send_request(CONNECTION, RequestId(1), REQUEST, 1 << 20);
    let mut frames = Vec::new();
    wire::encode_data_start(RequestId(1), 1 << 20, &mut frames);
    // After the first frames, the node asks the kernel to collect much more than the second ones.
    for (id, mut frames) in [(2, frames), (3, Vec::new())] {
        frames.extend(encode_cancel(id));
        peer.write_all(&frames).await.unwrap();
        let message = node.receive_message().await;
        assert!(matches!(message, Message::Control(Control::Cancel { id: received }) if received.0 == id));
    }
}

/// The protocol can close the senders of oversized responses only between batches.
#[tokio::test]
async fn batch_ends_with_the_start_of_a_large_payload() {
    const PEER_COUNT: u64 = 8;
    const PAYLOAD_BYTES: u64 = 4 << 20;
    let mut node = Endpoint::bind(&create_config(2));
    let mut peers = Vec::new();
    for index in 0..PEER_COUNT {
        peers.push(node.connect_raw_peer().await);
        node.transport.send_request(ConnectionId(index), RequestId(1), REQUEST, PAYLOAD_BYTES);
    }
    let mut frames = Vec::new();
    wire::encode_data_start(RequestId(1), PAYLOAD_BYTES, &mut frames);
    wire::encode_data_part_header(1, &mut frames);
    frames.push(0);
    for peer in &mut peers {
        peer.write_all(&frames).await.unwrap();
        peer.flush().await.unwrap();
    }

    let mut started_count = 0;
    while started_count < PEER_COUNT {
        node.run_batch().await;
        let batch_count =
            node.events.drain(..).filter(|event| matches!(event, Event::DataStarted { .. })).count();
        assert!(batch_count <= 1, "one batch allocated {batch_count} payloads of {PAYLOAD_BYTES} bytes");
        started_count += batch_count as u64;
    }
}

#[tokio::test]
async fn io_threads_keep_the_order_of_messages_and_of_a_disconnection() {
    let (mut client, mut server) = (Endpoint::bind(&create_config(1)), Endpoint::bind(&create_config(2)));
    client.transport.set_io_threads(2, 0);
    client.transport.dial(server.get_address());
    tokio::join!(client.receive_event(), server.receive_event());
    let get_size = |id: u64| 100_000 + 37_000 * id as usize;
    let serve_requests = async {
        loop {
            match server.receive_event().await {
                Event::Received { message: Message::Control(Control::Request { id, .. }), .. } => {
                    server.transport.send_message(CONNECTION, create_data(id.0, get_size(id.0)))
                }
                Event::Disconnected(_) => break,
                _ => {}
            }
        }
    };
    // Most requests and the disconnection find the connection lent.
    let fetch_payloads = async {
        for id in 0..40 {
            client.transport.send_request(CONNECTION, RequestId(id), REQUEST, get_size(id) as u64);
            if let Some(id) = id.checked_sub(3) {
                assert_data(&client.receive_message().await, id, get_size(id));
            }
        }
        client.events.clear();
        client.transport.disconnect(CONNECTION);
        while client.events.is_empty() {
            client.run_batch().await;
        }
        assert!(matches!(client.events.make_contiguous(), [Event::Disconnected(_)]), "{:?}", client.events);
    };
    tokio::join!(serve_requests, fetch_payloads);
    let tasks = std::fs::read_dir("/proc/self/task").unwrap();
    let mut names = tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("comm")).ok());
    assert!(names.any(|name| name == "receive\n"));
}
