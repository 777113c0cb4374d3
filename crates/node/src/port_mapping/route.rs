//! Asks the kernel for the route to an address. Unlike `/proc/net/route`, that applies the policy rules of a VPN.

use std::io::Read;
use std::net::Ipv4Addr;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use socket2::{Socket, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) source_ip: Ipv4Addr,
    /// `None` for a destination on the link.
    pub(super) gateway_ip: Option<Ipv4Addr>,
}

/// Sends no packet, and does not block: the kernel queues its response during the request.
pub(super) fn find_route(destination: Ipv4Addr) -> Option<Route> {
    let mut query = RouteMessage::default();
    (query.header.address_family, query.header.destination_prefix_length) = (AddressFamily::Inet, 32);
    query.attributes.push(RouteAttribute::Destination(RouteAddress::Inet(destination)));
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_REQUEST;
    let mut request = Vec::new();
    NetlinkMessage::new(header, RouteNetlinkMessage::GetRoute(query).into()).emit(&mut request).ok()?;

    let socket_type = Type::RAW.nonblocking();
    let mut socket =
        Socket::new(libc::AF_NETLINK.into(), socket_type, Some(libc::NETLINK_ROUTE.into())).ok()?;
    socket.send(&request).ok()?;
    let mut buffer = [0; 4096];
    let byte_count = socket.read(&mut buffer).ok()?;
    let response = NetlinkMessage::deserialize(&buffer[..byte_count]).ok()?;
    let NetlinkPayload::InnerMessage(RouteNetlinkMessage::NewRoute(route)) = response.payload else {
        return None;
    };
    let (mut source_ip, mut gateway_ip) = (None, None);
    for attribute in route.attributes {
        match attribute {
            RouteAttribute::PrefSource(RouteAddress::Inet(ip)) => source_ip = Some(ip),
            RouteAttribute::Gateway(RouteAddress::Inet(ip)) => gateway_ip = Some(ip),
            _ => {}
        }
    }
    Some(Route { source_ip: source_ip?, gateway_ip })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The loopback route is in the table `local`, which only a policy rule selects.
    #[test]
    fn route_outside_the_main_table_is_found() {
        let expected = Route { source_ip: Ipv4Addr::LOCALHOST, gateway_ip: None };
        assert_eq!(find_route(Ipv4Addr::new(127, 0, 0, 2)), Some(expected));
    }
}
