//! A client of a UPnP Internet Gateway Device. It contacts only the gateway's IP address, and bounds each response.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{Either, select};
use http_body_util::{BodyExt, Limited};
use hyper::header::{CONNECTION, CONTENT_TYPE, HOST};
use hyper::{Request, client};
use hyper_util::rt::TokioIo;
use roxmltree::{Document, Node, ParsingOptions};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{Instant, timeout, timeout_at};
use url::{Host, Position, Url};

use super::Error;

const SEARCH_TARGETS: [&str; 3] =
    ["device:InternetGatewayDevice:1", "service:WANIPConnection:1", "service:WANPPPConnection:1"];
const SERVICE_TYPES: [&str; 3] = [
    "urn:schemas-upnp-org:service:WANIPConnection:1",
    "urn:schemas-upnp-org:service:WANIPConnection:2",
    "urn:schemas-upnp-org:service:WANPPPConnection:1",
];
const DESCRIPTION: &str = "Cistern";
/// It exceeds the 3 s by which a device may delay its response to a search.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SEARCH_RESPONSE_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The description of miniupnpd has under 4 KiB.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

const NO_SUCH_ENTRY: u16 = 714;
const ONLY_PERMANENT_LEASES: u16 = 725;
/// The errors that may concern only the requested port: a general failure, a denial, a conflict with a mapping, a port
/// other than the internal one, and a conflict with a manual rule.
const PORT_ERRORS: [u16; 5] = [501, 606, 718, 724, 729];

#[derive(Debug)]
pub(super) struct Device {
    control_url: Url,
    service_type: &'static str,
    local_address: SocketAddrV4,
    has_added_port: AtomicBool,
}

/// Whose entry a router has for an external port.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Owner {
    Nobody,
    ThisNode,
    /// It is permanent, leads to this node, and has another description. The operator has added it, or the router has
    /// replaced the description.
    Unknown,
    /// Another host or program.
    Other,
}

impl Device {
    /// The search is unicast, since a multicast one would let any host of the link answer.
    pub(super) async fn discover(gateway: SocketAddrV4, local_address: SocketAddrV4) -> Result<Self, Error> {
        let (socket, deadline) = (send_search(gateway).await?, Instant::now() + SEARCH_TIMEOUT);
        let (mut locations, mut error) =
            (BTreeSet::new(), format!("{gateway} does not answer the search").into());
        // A gateway can have several devices, and each answers.
        for _ in 0..MAX_SEARCH_RESPONSE_COUNT {
            let Ok(location) = timeout_at(deadline, receive_location(&socket, *gateway.ip())).await else {
                break;
            };
            let location = location?;
            if locations.insert(location.clone()) {
                match Self::read_description(&location, *gateway.ip(), local_address).await {
                    Ok(device) => return Ok(device),
                    Err(cause) => error = cause,
                }
            }
        }
        Err(error)
    }

    async fn read_description(
        location: &str,
        gateway_ip: Ipv4Addr,
        local_address: SocketAddrV4,
    ) -> Result<Self, Error> {
        let location = check_host(location.parse()?, gateway_ip)?;
        let text = send_request(&location, Request::get("/"), String::new()).await?;
        // Only the entities of a document type can exceed the bound on a response.
        let options = ParsingOptions { allow_dtd: !text.contains("<!ENTITY"), ..ParsingOptions::default() };
        let description = Document::parse_with_options(&text, options)?;
        let find_service = |node: Node| {
            let name = node.has_tag_name("service").then(|| find_text(node, "serviceType"))??;
            let service_type = SERVICE_TYPES.into_iter().find(|&service_type| service_type == name)?;
            Some((service_type, find_text(node, "controlURL")?.to_owned()))
        };
        let (service_type, path) = description
            .descendants()
            .find_map(find_service)
            .ok_or("the device has no WAN connection service")?;
        let base_url = location.join(find_text(description.root(), "URLBase").unwrap_or_default())?;
        let control_url = check_host(base_url.join(&path)?, gateway_ip)?;
        Ok(Self { control_url, service_type, local_address, has_added_port: AtomicBool::default() })
    }

    /// Maps the first of `external_ports` that the router accepts, and returns it.
    pub(super) async fn add_first_free_port(
        &self,
        external_ports: &[u16],
        lifetime_s: u32,
    ) -> Result<u16, Error> {
        for &port in external_ports {
            // Some routers replace an entry instead of reporting the conflict.
            match self.query_owner(port).await {
                Some(Owner::Other) => {}
                Some(Owner::Unknown) => return Ok(port),
                _ if self.add_port(port, lifetime_s).await? => {
                    self.has_added_port.store(true, Ordering::Relaxed);
                    return Ok(port);
                }
                _ => {}
            }
        }
        Err(format!("the router refuses the external ports {external_ports:?}").into())
    }

    /// Returns `false` if the router refuses `external_port`.
    async fn add_port(&self, external_port: u16, lifetime_s: u32) -> Result<bool, Error> {
        let (ip, port) = (self.local_address.ip(), self.local_address.port());
        let send_action = async |lifetime_s: u32| {
            let arguments = format!(
                "<NewInternalPort>{port}</NewInternalPort><NewInternalClient>{ip}</NewInternalClient>\
                 <NewEnabled>1</NewEnabled><NewPortMappingDescription>{DESCRIPTION}</NewPortMappingDescription>\
                 <NewLeaseDuration>{lifetime_s}</NewLeaseDuration>"
            );
            self.run_port_action("AddPortMapping", external_port, &arguments).await
        };
        let mut result = send_action(lifetime_s).await?;
        if result == Err(ONLY_PERMANENT_LEASES) {
            result = send_action(0).await?;
        }
        match result {
            Ok(_) => Ok(true),
            Err(code) if PORT_ERRORS.contains(&code) => Ok(false),
            Err(code) => Err(format!("AddPortMapping failed with error {code}").into()),
        }
    }

    /// Returns `None` if the router does not tell.
    pub(super) async fn query_owner(&self, external_port: u16) -> Option<Owner> {
        let text = match self.run_port_action("GetSpecificPortMappingEntry", external_port, "").await.ok()? {
            Ok(text) => text,
            Err(code) => return (code == NO_SUCH_ENTRY).then_some(Owner::Nobody),
        };
        let entry = Document::parse(&text).ok()?;
        let get_value = |name| find_text(entry.root(), name);
        let (ip, port) = (get_value("NewInternalClient")?, get_value("NewInternalPort")?);
        let address = SocketAddrV4::new(ip.parse().ok()?, port.parse().ok()?);
        let is_manual = get_value("NewLeaseDuration") == Some("0")
            && get_value("NewPortMappingDescription").is_some_and(|text| !text.contains(DESCRIPTION));
        Some(match address == self.local_address {
            _ if address.ip().is_unspecified() => Owner::Nobody,
            true if !is_manual => Owner::ThisNode,
            true if get_value("NewEnabled") != Some("0") => Owner::Unknown,
            _ => Owner::Other,
        })
    }

    /// A deletion names only the external port, which a router that has restarted may have given to another host.
    pub(super) async fn remove_port(&self, external_port: u16, lifetime_s: u32) -> Result<(), Error> {
        let is_own = match self.query_owner(external_port).await {
            Some(Owner::Unknown) => self.has_added_port.load(Ordering::Relaxed),
            Some(owner) => owner == Owner::ThisNode,
            None => self.add_port(external_port, lifetime_s).await?,
        };
        if is_own && let Err(code) = self.run_port_action("DeletePortMapping", external_port, "").await? {
            return Err(format!("DeletePortMapping failed with error {code}").into());
        }
        Ok(())
    }

    pub(super) async fn query_external_ip(&self) -> Option<IpAddr> {
        let text = self.run_action("GetExternalIPAddress", "").await.ok()?.ok()?;
        find_text(Document::parse(&text).ok()?.root(), "NewExternalIPAddress")?.parse().ok()
    }

    /// `arguments` follow those that identify the entry.
    async fn run_port_action(
        &self,
        action: &str,
        external_port: u16,
        arguments: &str,
    ) -> Result<Result<String, u16>, Error> {
        let arguments = format!(
            "<NewRemoteHost></NewRemoteHost><NewExternalPort>{external_port}</NewExternalPort>\
             <NewProtocol>TCP</NewProtocol>{arguments}"
        );
        self.run_action(action, &arguments).await
    }

    /// Returns the response or the UPnP error code.
    async fn run_action(&self, action: &str, arguments: &str) -> Result<Result<String, u16>, Error> {
        let service_type = self.service_type;
        let body = format!(
            "<?xml version=\"1.0\"?>\n<s:Envelope xmlns:s=\"http://schemas.xmlsoap.org/soap/envelope/\" \
             s:encodingStyle=\"http://schemas.xmlsoap.org/soap/encoding/\"><s:Body>\
             <u:{action} xmlns:u=\"{service_type}\">{arguments}</u:{action}></s:Body></s:Envelope>"
        );
        let request = Request::post("/")
            .header(CONTENT_TYPE, "text/xml; charset=\"utf-8\"")
            .header("SOAPAction", format!("\"{service_type}#{action}\""));
        let text = send_request(&self.control_url, request, body).await?;
        let (response, name) = (Document::parse(&text)?, format!("{action}Response"));
        if response.descendants().any(|node| node.has_tag_name(&*name)) {
            return Ok(Ok(text));
        }
        let code = find_text(response.root(), "errorCode").and_then(|code| code.parse().ok());
        Ok(Err(code.ok_or_else(|| format!("the response to {action} has no result and no error code"))?))
    }
}

async fn send_search(gateway: SocketAddrV4) -> Result<UdpSocket, Error> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    // A device on libupnp answers a unicast search only if that names the multicast group.
    for host in [gateway.to_string(), "239.255.255.250:1900".to_owned()] {
        for target in SEARCH_TARGETS {
            let search = format!(
                "M-SEARCH * HTTP/1.1\r\nHost:{host}\r\nST:urn:schemas-upnp-org:{target}\r\n\
                 Man:\"ssdp:discover\"\r\nMX:3\r\n\r\n"
            );
            socket.send_to(search.as_bytes(), gateway).await?;
        }
    }
    Ok(socket)
}

/// Returns the URL of the next device description. A response may come from any port, but not from another host.
async fn receive_location(socket: &UdpSocket, gateway_ip: Ipv4Addr) -> Result<String, Error> {
    let mut buffer = [0; 1500];
    loop {
        let (byte_count, sender) = socket.recv_from(&mut buffer).await?;
        let response = String::from_utf8_lossy(&buffer[..byte_count]);
        let mut headers = response.lines().filter_map(|line| line.split_once(':'));
        if sender.ip() == gateway_ip
            && let Some((_, location)) =
                headers.find(|(name, _)| name.trim().eq_ignore_ascii_case("location"))
        {
            return Ok(location.trim().to_owned());
        }
    }
}

fn check_host(url: Url, gateway_ip: Ipv4Addr) -> Result<Url, Error> {
    if url.scheme() != "http" || url.host() != Some(Host::Ipv4(gateway_ip)) {
        return Err(format!("{url} is not an HTTP URL of the gateway {gateway_ip}").into());
    }
    Ok(url)
}

/// Returns the body of the response, whatever its status. `url` has passed [`check_host`].
async fn send_request(
    url: &Url,
    request: hyper::http::request::Builder,
    body: String,
) -> Result<String, Error> {
    let authority = format!("{}:{}", url.host_str().unwrap_or_default(), url.port().unwrap_or(80));
    let address: SocketAddrV4 = authority.parse()?;
    let path = &url[Position::BeforePath..Position::AfterQuery];
    let request = request.uri(path).header(HOST, authority).header(CONNECTION, "close").body(body)?;
    let exchange = async {
        let stream = TokioIo::new(TcpStream::connect(address).await?);
        let (mut sender, connection) =
            client::conn::http1::Builder::new().title_case_headers(true).handshake(stream).await?;
        let response = pin!(async move {
            let body = sender.send_request(request).await?.into_body();
            Limited::new(body, MAX_RESPONSE_BYTES).collect().await
        });
        let body = match select(response, connection).await {
            Either::Left((body, _)) => body,
            Either::Right((_, response)) => response.await,
        };
        let body = body
            .map_err(|error| format!("cannot read up to {MAX_RESPONSE_BYTES} bytes from {url}: {error}"))?;
        Ok::<_, Error>(String::from_utf8_lossy(&body.to_bytes()).trim_end_matches('\0').trim().to_owned())
    };
    timeout(REQUEST_TIMEOUT, exchange).await.map_err(|_| format!("{url} does not respond"))?
}

/// Returns the text of the first element `name` below `parent`, in any namespace.
fn find_text<'a>(parent: Node<'a, '_>, name: &str) -> Option<&'a str> {
    Some(parent.descendants().find(|node| node.has_tag_name(name))?.text()?.trim())
}
