//! The client against a mock device on loopback.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::{get, post};
use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::*;

const GATEWAY_IP: Ipv4Addr = Ipv4Addr::LOCALHOST;
const OTHER_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const PORT: u16 = 7410;
const LIFETIME_S: u32 = 7200;

#[derive(Default)]
struct MockState {
    prolog: &'static str,
    padding: String,
    has_other_device: bool,
    /// A search without it gets no response.
    required_header: &'static str,
    /// The arguments of the `AddPortMapping` of each external port.
    entries: BTreeMap<u16, String>,
    refused_port: Option<(u16, u16)>,
    has_only_permanent_leases: bool,
    lacks_queries: bool,
    description_count: usize,
}

type SharedState = Arc<Mutex<MockState>>;

async fn get_description(State(state): State<SharedState>) -> String {
    let mut state = state.lock();
    state.description_count += 1;
    format!(
        "{}<root xmlns=\"urn:schemas-upnp-org:device-1-0\">{}<service><serviceType>{}</serviceType>\
         <controlURL>control</controlURL></service></root>",
        state.prolog, state.padding, SERVICE_TYPES[0]
    )
}

async fn run_mock_action(State(state): State<SharedState>, body: String) -> String {
    let (mut state, request) = (state.lock(), Document::parse(&body).unwrap());
    let get_value = |name| find_text(request.root(), name).unwrap();
    let port: u16 = get_value("NewExternalPort").parse().unwrap();
    let element =
        request.descendants().find(|node| node.has_tag_name("NewProtocol")).unwrap().parent().unwrap();
    let action = element.tag_name().name();
    let result = match action {
        "AddPortMapping" if state.has_only_permanent_leases && get_value("NewLeaseDuration") != "0" => {
            Err(725)
        }
        "AddPortMapping" => match (state.refused_port, state.entries.get(&port)) {
            (Some((refused_port, code)), _) if refused_port == port => Err(code),
            (_, Some(entry)) if !entry.contains(get_value("NewInternalClient")) => Err(718),
            _ => {
                state.entries.insert(port, element.children().map(|node| &body[node.range()]).collect());
                Ok(String::new())
            }
        },
        "DeletePortMapping" => state.entries.remove(&port).map(|_| String::new()).ok_or(714),
        _ if state.lacks_queries => Err(401),
        _ => state.entries.get(&port).cloned().ok_or(714),
    };
    match result {
        Ok(values) => format!("<{action}Response>{values}</{action}Response>"),
        Err(code) => format!("<Fault><errorCode>{code}</errorCode></Fault>"),
    }
}

/// Returns the address for searches, which `responder_ip` answers with a device at `device_ip`.
async fn start_device(responder_ip: Ipv4Addr, device_ip: Ipv4Addr, state: &SharedState) -> SocketAddrV4 {
    let listener = TcpListener::bind((device_ip, 0)).await.unwrap();
    let response =
        format!("HTTP/1.1 200 OK\r\nLOCATION: http://{}/root\r\n\r\n", listener.local_addr().unwrap());
    let router = Router::new().route("/root", get(get_description)).route("/control", post(run_mock_action));
    tokio::spawn(axum::serve(listener, router.with_state(state.clone())).into_future());
    let socket = UdpSocket::bind((GATEWAY_IP, 0)).await.unwrap();
    let address = SocketAddrV4::new(GATEWAY_IP, socket.local_addr().unwrap().port());
    let (has_other_device, required_header) = {
        let state = state.lock();
        (state.has_other_device, state.required_header)
    };
    tokio::spawn(async move {
        let responder = UdpSocket::bind((responder_ip, 0)).await.unwrap();
        let mut buffer = [0; 1500];
        while let Ok((byte_count, client)) = socket.recv_from(&mut buffer).await {
            if !String::from_utf8_lossy(&buffer[..byte_count]).contains(required_header) {
                continue;
            }
            if has_other_device {
                responder.send_to(response.replace("/root", "/other").as_bytes(), client).await.unwrap();
            }
            responder.send_to(response.as_bytes(), client).await.unwrap();
        }
    });
    address
}

async fn discover_device(state: &SharedState, host_index: u8) -> Result<Device, Error> {
    let local_address = SocketAddrV4::new(Ipv4Addr::new(192, 168, 0, host_index), PORT);
    Device::discover(start_device(GATEWAY_IP, GATEWAY_IP, state).await, local_address).await
}

#[tokio::test]
async fn other_host_than_the_gateway_is_neither_obeyed_nor_contacted() {
    let check_case = async |responder_ip, device_ip| {
        let state = SharedState::default();
        let gateway = start_device(responder_ip, device_ip, &state).await;
        Device::discover(gateway, gateway).await.unwrap_err();
        assert_eq!(state.lock().description_count, 0);
    };
    tokio::join!(
        check_case(OTHER_IP, OTHER_IP),
        check_case(OTHER_IP, GATEWAY_IP),
        check_case(GATEWAY_IP, OTHER_IP)
    );

    let state = SharedState::default();
    state.lock().padding = format!("<URLBase>http://{OTHER_IP}/</URLBase>");
    assert!(
        discover_device(&state, 2).await.unwrap_err().to_string().contains("not an HTTP URL of the gateway")
    );
}

#[tokio::test]
async fn oversized_description_is_not_parsed() {
    let state = SharedState::default();
    state.lock().padding = "<a/>".repeat(5000);
    discover_device(&state, 2).await.unwrap();
    state.lock().padding = "<a/>".repeat(250_000);
    assert!(discover_device(&state, 2).await.unwrap_err().to_string().contains("65536 bytes"));
}

#[tokio::test]
async fn refused_port_is_replaced_also_if_only_permanent_leases_exist() {
    for (code, has_only_permanent_leases) in [(718, false), (729, false), (718, true), (729, true)] {
        let state =
            MockState { refused_port: Some((PORT, code)), has_only_permanent_leases, ..MockState::default() };
        let state = Arc::new(Mutex::new(state));
        let device = discover_device(&state, 2).await.unwrap();
        assert_eq!(device.add_first_free_port(&[PORT, 40_000], LIFETIME_S).await.unwrap(), 40_000);
        assert_eq!(device.query_owner(40_000).await, Some(Owner::ThisNode));
    }
}

#[tokio::test]
async fn removal_deletes_only_the_own_entry() {
    for lacks_queries in [false, true] {
        let state = Arc::new(Mutex::new(MockState { lacks_queries, ..MockState::default() }));
        let (first, second) =
            (discover_device(&state, 2).await.unwrap(), discover_device(&state, 3).await.unwrap());
        first.add_first_free_port(&[PORT], LIFETIME_S).await.unwrap();
        state.lock().entries.clear();
        second.add_first_free_port(&[PORT], LIFETIME_S).await.unwrap();
        first.remove_port(PORT, LIFETIME_S).await.unwrap();
        assert!(state.lock().entries.get(&PORT).is_some_and(|entry| entry.contains("192.168.0.3")));
        second.remove_port(PORT, LIFETIME_S).await.unwrap();
        assert!(state.lock().entries.is_empty());
    }
}

#[tokio::test]
async fn permanent_entry_of_the_operator_is_not_replaced() {
    let state = SharedState::default();
    let device = discover_device(&state, 2).await.unwrap();
    device.add_first_free_port(&[PORT], 0).await.unwrap();
    state.lock().entries.values_mut().for_each(|entry| *entry = entry.replace(DESCRIPTION, "manual"));
    let entries = state.lock().entries.clone();
    let later_device = discover_device(&state, 2).await.unwrap();
    assert_eq!(later_device.add_first_free_port(&[PORT, 40_000], LIFETIME_S).await.unwrap(), PORT);
    later_device.remove_port(PORT, LIFETIME_S).await.unwrap();
    assert_eq!(state.lock().entries, entries);
    // To the process that has added the entry, the router has replaced its description.
    device.remove_port(PORT, LIFETIME_S).await.unwrap();
    assert!(state.lock().entries.is_empty());
}

#[tokio::test]
async fn entry_without_an_address_is_free() {
    let state = SharedState::default();
    let entry = "<NewInternalClient>0.0.0.0</NewInternalClient><NewInternalPort>0</NewInternalPort>";
    state.lock().entries.insert(PORT, entry.to_owned());
    assert_eq!(discover_device(&state, 2).await.unwrap().query_owner(PORT).await, Some(Owner::Nobody));
}

#[tokio::test]
async fn document_type_is_accepted_without_entities() {
    for (prolog, is_accepted) in [("<!DOCTYPE root>", true), ("<!DOCTYPE root [<!ENTITY a \"b\">]>", false)] {
        let state = Arc::new(Mutex::new(MockState { prolog, ..MockState::default() }));
        assert_eq!(discover_device(&state, 2).await.is_ok(), is_accepted, "{prolog}");
    }
}

#[tokio::test]
async fn device_is_found_behind_another_and_by_the_multicast_host() {
    let state = Arc::new(Mutex::new(MockState { has_other_device: true, ..MockState::default() }));
    discover_device(&state, 2).await.unwrap();
    let state = Arc::new(Mutex::new(MockState {
        required_header: "Host:239.255.255.250:1900",
        ..MockState::default()
    }));
    discover_device(&state, 2).await.unwrap();
}
