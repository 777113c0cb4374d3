//! One request for a mapping, by each protocol in turn.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU16;
use std::time::{Duration, Instant};

use crab_nat::pcp::BaseMapRequest;
use crab_nat::{
    InternetProtocol, PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig, natpmp, pcp,
};

use super::{Error, upnp};

const LIFETIME_S: u32 = crab_nat::RECOMMENDED_MAPPING_LIFETIME_SECONDS;
/// A shorter lease would need a stream of renewals, and one of 0 s is no mapping.
const MIN_LIFETIME_S: u32 = 4;
/// A UPnP router may shorten a lease without notice.
const MAX_UPNP_RENEWAL_INTERVAL: Duration = Duration::from_secs(600);
const SSDP_PORT: u16 = 1900;
const NONCE_CONTEXT: &str = "cistern PCP nonce v1";

/// The schedule of RFC 6886, also for PCP, whose own waits 45 s for a gateway that drops its requests.
const TIMEOUTS: TimeoutConfig =
    TimeoutConfig { initial_timeout: Duration::from_millis(250), max_retries: 2, max_retry_timeout: None };

/// A router, and the address behind it that a mapping leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Gateway {
    pub(super) ip: Ipv4Addr,
    pub(super) local_address: SocketAddrV4,
}

pub(super) struct Mapping {
    pub(super) external_port: u16,
    pub(super) external_ip: Option<IpAddr>,
    pub(super) granted_at: Instant,
    pub(super) lifetime: Duration,
    lease: Lease,
}

enum Lease {
    /// By PCP or NAT-PMP.
    Udp(PortMapping),
    Upnp(upnp::Device),
}

impl Gateway {
    /// Creates or renews a mapping, preferably of `external_port`. The error has the cause of each protocol.
    pub(super) async fn request_mapping(
        self,
        external_port: u16,
        secret_key: [u8; 32],
    ) -> Result<Mapping, String> {
        let internal_port = NonZeroU16::new(self.local_address.port()).expect("a bound port is not 0");
        let options = PortMappingOptions {
            external_port: NonZeroU16::new(external_port),
            lifetime_seconds: Some(LIFETIME_S),
            timeout_config: Some(TIMEOUTS),
        };
        // A gateway renews a mapping only for the nonce that created it, so a restart must find the same one.
        let digest = blake3::derive_key(NONCE_CONTEXT, &secret_key);
        let nonce = std::array::from_fn(|index| u32::from_le_bytes(digest.as_chunks().0[index]));
        let local_ip = (*self.local_address.ip()).into();
        let request = BaseMapRequest::new(self.ip.into(), local_ip, InternetProtocol::Tcp, internal_port);
        let result = pcp::port_mapping(request, Some(nonce), None, options).await;
        let pcp_error = match result.map_err(Error::from).and_then(Mapping::try_from) {
            Ok(mapping) => return Ok(mapping),
            Err(error) => error,
        };
        let result =
            natpmp::port_mapping(self.ip.into(), InternetProtocol::Tcp, internal_port, options).await;
        let pmp_error = match result.map_err(Error::from).and_then(Mapping::try_from) {
            Ok(mapping) => {
                let external_ip = natpmp::external_address(self.ip.into(), Some(TIMEOUTS)).await;
                return Ok(Mapping { external_ip: external_ip.ok().map(IpAddr::from), ..mapping });
            }
            Err(error) => error,
        };
        // The same ports after a crash, so that permanent entries do not accumulate in the router.
        let fallback_ports = nonce.map(|value| 0x8000 | value as u16);
        let result = self.request_upnp_mapping(external_port, fallback_ports).await;
        result.map_err(|error| format!("PCP: {pcp_error}; NAT-PMP: {pmp_error}; UPnP: {error}"))
    }

    async fn request_upnp_mapping(self, port: u16, fallback_ports: [u16; 3]) -> Result<Mapping, Error> {
        let device =
            upnp::Device::discover(SocketAddrV4::new(self.ip, SSDP_PORT), self.local_address).await?;
        let mut ports = vec![port];
        ports.extend(
            [self.local_address.port()].into_iter().chain(fallback_ports).filter(|&other| other != port),
        );
        let external_ip = device.query_external_ip().await;
        let external_port = device.add_first_free_port(&ports, LIFETIME_S).await?;
        let lifetime = Duration::from_secs(LIFETIME_S.into());
        Ok(Mapping {
            external_port,
            external_ip,
            granted_at: Instant::now(),
            lifetime,
            lease: Lease::Upnp(device),
        })
    }
}

impl TryFrom<PortMapping> for Mapping {
    type Error = Error;

    fn try_from(lease: PortMapping) -> Result<Self, Error> {
        let external_ip = match lease.mapping_type() {
            PortMappingType::Pcp { external_ip, .. } => Some(external_ip.to_canonical()),
            PortMappingType::NatPmp => None,
        };
        Ok(Self {
            external_ip,
            external_port: lease.external_port().get(),
            granted_at: Instant::now(),
            lifetime: check_lifetime(lease.lifetime())?,
            lease: Lease::Udp(lease),
        })
    }
}

fn check_lifetime(lifetime_s: u32) -> Result<Duration, Error> {
    if lifetime_s < MIN_LIFETIME_S {
        return Err(format!("the granted lifetime of {lifetime_s} s is below {MIN_LIFETIME_S} s").into());
    }
    Ok(Duration::from_secs(lifetime_s.into()))
}

impl Mapping {
    pub(super) fn get_protocol_name(&self) -> &'static str {
        match &self.lease {
            Lease::Udp(lease) if matches!(lease.mapping_type(), PortMappingType::NatPmp) => "NAT-PMP",
            Lease::Udp(_) => "PCP",
            Lease::Upnp(_) => "UPnP",
        }
    }

    /// Whether the router shows that the mapping needs no renewal yet. PCP and NAT-PMP have no such query.
    pub(super) async fn is_current(&self) -> bool {
        let Lease::Upnp(device) = &self.lease else { return false };
        match device.query_owner(self.external_port).await {
            Some(upnp::Owner::ThisNode) => self.granted_at.elapsed() < MAX_UPNP_RENEWAL_INTERVAL,
            // A renewal would forget whether this node has added that permanent entry.
            owner => owner == Some(upnp::Owner::Unknown),
        }
    }

    pub(super) async fn remove(self) -> Result<(), Error> {
        match self.lease {
            Lease::Udp(lease) => Ok(lease.try_drop().await.map_err(|(error, _)| error)?),
            Lease::Upnp(device) => device.remove_port(self.external_port, LIFETIME_S).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lifetime_that_needs_a_stream_of_renewals_is_no_mapping() {
        assert!(check_lifetime(0).unwrap_err().to_string().contains("lifetime of 0 s"));
        assert!(check_lifetime(1).is_err());
        assert_eq!(check_lifetime(120).unwrap(), Duration::from_secs(120));
    }
}
