//! Bad input, and the bounds on what a peer can consume.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cistern_node::internal::{SocketLimits, TlsEndpoint, TransportConfig, UploadQuota};
use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::{ConnectionId, Control, Event, Message};
use futures_util::FutureExt;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

#[tokio::test]
async fn unsolicited_or_oversized_data_ends_the_connection() {
    for data in [create_data(2, 10), create_data(1, 11)] {
        let (mut client, mut server) = connect_pair(&create_config(2), &create_config(3)).await;
        deliver_request(&mut client, &mut server, 1, 10).await;
        server.transport.send_message(CONNECTION, data);
        server.run_during(client.expect_disconnection()).await;
    }
}

#[tokio::test]
async fn forged_or_oversized_record_ends_the_connection() {
    let forged = [&[23, 3, 3, 0, 40][..], &[0; 40]].concat();
    for record in [&forged[..], &[23, 3, 3, 0xff, 0xff], &[23, 3, 3, 0, 0]] {
        let mut node = Endpoint::bind(&create_config(2));
        let mut peer = node.connect_raw_peer().await;
        peer.get_mut().0.write_all(record).await.unwrap();
        node.expect_disconnection().await;
    }
}

#[tokio::test]
async fn handshake_fails_for_a_key_that_the_peer_does_not_own_or_another_application() {
    let get_config = |byte| ClientConfig::clone(&TlsEndpoint::new(&[byte; 32]).unwrap().client);
    let get_identity =
        |byte| get_config(byte).client_auth_cert_resolver.resolve(&[], &[SignatureScheme::ED25519]).unwrap();
    let mismatched_identity = CertifiedKey::new(get_identity(8).cert.clone(), get_identity(9).key.clone());
    let (mut wrong_key, mut no_alpn) = (get_config(9), get_config(9));
    wrong_key.client_auth_cert_resolver =
        Arc::new(AlwaysResolvesClientRawPublicKeys::new(mismatched_identity.into()));
    no_alpn.alpn_protocols.clear();

    let mut node = Endpoint::bind(&create_config(2));
    for config in [wrong_key, no_alpn] {
        let address = node.get_address();
        let result =
            node.run_during(async { connect_tls(address, config.into()).await?.read_u8().await }).await;
        assert!(result.is_err());
        assert!(node.events.is_empty(), "{:?}", node.events);
    }
}

#[tokio::test]
async fn bytes_that_are_not_tls_are_refused_and_the_node_carries_on() {
    let mut node = Endpoint::bind(&create_config(2));
    let mut stream = TcpStream::connect(node.get_address()).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(node.run_during(stream.read_u8()).await.is_err());
    node.connect_raw_peer().await;
}

#[tokio::test]
async fn half_open_connections_give_way_to_a_real_peer() {
    let socket_limits = SocketLimits { max_socket_count: 8, max_handshake_count: 2 };
    let mut node = Endpoint::bind(&TransportConfig { socket_limits, ..create_config(2) });
    let mut oldest = TcpStream::connect(node.get_address()).await.unwrap();
    let mut second = TcpStream::connect(node.get_address()).await.unwrap();
    node.connect_raw_peer().await;
    assert!(node.run_during(oldest.read_u8()).await.is_err());
    // The second one was not needed, and has not timed out.
    assert!(second.read_u8().now_or_never().is_none());
}

#[tokio::test]
async fn socket_cap_fails_dials_and_defers_accepts() {
    let socket_limits = SocketLimits { max_socket_count: 1, max_handshake_count: 1 };
    let mut node = Endpoint::bind(&TransportConfig { socket_limits, ..create_config(2) });
    let first_peer = node.connect_raw_peer().await;
    let mut second_peer = Endpoint::bind(&create_config(3));
    second_peer.transport.dial(node.get_address());
    node.transport.dial(second_peer.get_address());
    let event = second_peer.run_during(node.receive_event()).await;
    assert!(matches!(&event, Event::DialFailed { cause, .. } if cause.contains("limit")), "{event:?}");

    drop(first_peer);
    node.expect_disconnection().await;
    assert!(matches!(second_peer.run_during(node.receive_event()).await, Event::Connected { .. }));
}

#[test]
fn descriptor_limit_of_1024_leaves_a_reserve() {
    let limits = SocketLimits::from_descriptor_limit(1024);
    assert_eq!((limits.max_socket_count, limits.get_max_connection_count()), (768, 640));
}

#[tokio::test]
async fn peer_that_never_reads_is_disconnected() {
    let mut node = Endpoint::bind(&create_config(2));
    let _peer = node.connect_raw_peer().await;
    for _ in 0..2000 {
        let message = Control::Peering(PeeringMessage::Goodbye("x".repeat(10_000)));
        node.transport.send_message(CONNECTION, Message::Control(message));
        node.run_ready_batch().await;
    }
    assert!(matches!(node.events.make_contiguous(), [Event::Disconnected(CONNECTION)]));
}

#[tokio::test]
async fn peers_that_never_read_share_one_limit_on_queued_control_frames() {
    let mut config = create_config(2);
    config.buffer_limits.queued_control_bytes = 100_000;
    let mut node = Endpoint::bind(&config);
    let _peers = [node.connect_raw_peer().await, node.connect_raw_peer().await];
    // Of one large write, a new socket takes at most its initial send buffer.
    for _ in 0..25 {
        let message = Control::Peering(PeeringMessage::Goodbye("x".repeat(10_000)));
        node.transport.send_message(CONNECTION, Message::Control(message));
    }
    node.transport.send_message(ConnectionId(1), create_cancel(1));
    node.run_ready_batch().await;
    assert!(matches!(node.events.make_contiguous(), [Event::Disconnected(CONNECTION)]), "{:?}", node.events);
}

#[tokio::test]
async fn control_flood_does_not_starve_another_connection() {
    const FLOOD_FRAME_COUNT: usize = 1_000_000;
    let mut node = Endpoint::bind(&create_config(2));
    let mut flooder = node.connect_raw_peer().await;
    let mut peer = node.connect_raw_peer().await;
    tokio::spawn(async move { flooder.write_all(&encode_cancel(1).repeat(FLOOD_FRAME_COUNT)).await });
    node.receive_message().await;

    peer.write_all(&encode_cancel(2)).await.unwrap();
    let mut flood_frame_count = 0;
    while !matches!(node.receive_event().await, Event::Received { connection: ConnectionId(1), .. }) {
        flood_frame_count += 1;
    }
    assert!(flood_frame_count < FLOOD_FRAME_COUNT / 10, "{flood_frame_count} frames came first");
}

/// Only a lower bound on the time is checked, which a slow machine cannot break.
#[tokio::test]
async fn transfer_is_no_faster_than_either_limit() {
    let limit = NonZeroU64::new(1_000_000);
    let limited_download = (TransportConfig { download_limit: limit, ..create_config(2) }, create_config(3));
    let limited_upload = (create_config(2), TransportConfig { upload_limit: limit, ..create_config(3) });
    for (client, server) in [limited_download, limited_upload] {
        let (mut client, mut server) = connect_pair(&client, &server).await;
        deliver_request(&mut client, &mut server, 1, 500_000).await;
        let start = Instant::now();
        server.transport.send_message(CONNECTION, create_data(1, 500_000));
        assert_data(&server.run_during(client.receive_message()).await, 1, 500_000);
        assert!(start.elapsed() > Duration::from_millis(380), "{:?}", start.elapsed());
    }
}

#[tokio::test]
async fn new_and_closing_connections_keep_the_download_limit() {
    const BYTES_PER_S: u64 = 8000;
    let mut endpoint =
        Endpoint::bind(&TransportConfig { download_limit: NonZeroU64::new(BYTES_PER_S), ..create_config(2) });
    let (start, mut peers) = (Instant::now(), Vec::new());
    for _ in 0..100 {
        peers.push(endpoint.connect_raw_peer().await);
    }
    let handshake_bytes = endpoint.transport.get_counters().get_downloaded_bytes();
    for peer in &mut peers {
        peer.write_all(&encode_cancel(1).repeat(2000)).await.unwrap();
        peer.flush().await.unwrap();
    }
    for _ in 0..2 {
        endpoint.run_during(tokio::time::sleep(Duration::from_millis(300))).await;
        let read_bytes = endpoint.transport.get_counters().get_downloaded_bytes() - handshake_bytes;
        // 5 s of debt, and one turn.
        let max_bytes = (start.elapsed().as_secs_f64() + 5.5) * BYTES_PER_S as f64;
        assert!(read_bytes as f64 <= max_bytes, "{read_bytes} bytes were read, expected at most {max_bytes}");
        (0..100).for_each(|id| endpoint.transport.disconnect(ConnectionId(id)));
    }
}

#[tokio::test]
async fn payloads_and_then_all_traffic_end_at_the_upload_quota() {
    const PAYLOAD_BYTES: usize = 1 << 20;
    const IDLE_TIME: Duration = Duration::from_millis(300);
    let (mut client, mut server) = connect_pair(&create_config(2), &create_config(3)).await;
    deliver_request(&mut client, &mut server, 1, PAYLOAD_BYTES as _).await;
    server.transport.set_upload_quota(UploadQuota { payloads_end: 100_000, ..UploadQuota::UNLIMITED });
    server.transport.send_message(CONNECTION, create_data(1, PAYLOAD_BYTES));
    server.run_during(client.run_during(tokio::time::sleep(IDLE_TIME))).await;
    assert!((100_000..101_000).contains(&server.transport.get_counters().get_uploaded_bytes()));
    server.transport.set_upload_quota(UploadQuota::UNLIMITED);
    assert_data(&server.run_during(client.receive_message()).await, 1, PAYLOAD_BYTES);

    let total_bytes = server.transport.get_counters().get_uploaded_bytes();
    server.transport.set_upload_quota(UploadQuota { payloads_end: total_bytes, traffic_end: total_bytes });
    server.transport.send_message(CONNECTION, create_cancel(2));
    server.run_during(client.expect_disconnection()).await;
    server.transport.dial(client.get_address());
    client.transport.dial(server.get_address());
    assert!(matches!(server.run_during(client.receive_event()).await, Event::DialFailed { .. }));
    assert_eq!(server.transport.get_counters().get_uploaded_bytes(), total_bytes);
    server.transport.set_upload_quota(UploadQuota::UNLIMITED);
    assert!(matches!(server.run_during(client.receive_event()).await, Event::Connected { .. }));
}
