//! One request for a mapping, by each protocol in turn.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU16;
use std::time::{Duration, Instant};

use crab_nat::pcp::BaseMapRequest;
use crab_nat::{
    InternetProtocol, PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig, natpmp, pcp,
};
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};

type Error = Box<dyn std::error::Error + Send + Sync>;

const LIFETIME_S: u32 = crab_nat::RECOMMENDED_MAPPING_LIFETIME_SECONDS;
const SSDP_PORT: u16 = 1900;
const DESCRIPTION: &str = "Cistern";
const NONCE_CONTEXT: &str = "cistern PCP nonce v1";

/// The schedule of RFC 6886, also for PCP, whose own waits 45 s for a gateway that drops its requests.
const TIMEOUTS: TimeoutConfig =
    TimeoutConfig { initial_timeout: Duration::from_millis(250), max_retries: 2, max_retry_timeout: None };

/// A router, and the address behind it that a mapping leads to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Gateway {
    pub(super) ip: Ipv4Addr,
    pub(super) local_address: SocketAddrV4,
}

pub(super) struct Mapping {
    pub(super) external_port: u16,
    pub(super) granted_at: Instant,
    pub(super) lifetime: Duration,
    lease: Lease,
}

enum Lease {
    /// By PCP or NAT-PMP.
    Udp(PortMapping),
    Upnp(Box<igd_next::aio::Gateway<Tokio>>),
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
        let pcp_error = match pcp::port_mapping(request, Some(nonce), None, options).await {
            Ok(lease) => return Ok(lease.into()),
            Err(error) => error,
        };
        let pmp_error =
            match natpmp::port_mapping(self.ip.into(), InternetProtocol::Tcp, internal_port, options).await {
                Ok(lease) => return Ok(lease.into()),
                Err(error) => error,
            };
        let result = self.request_upnp_mapping(external_port).await;
        result.map_err(|error| format!("PCP: {pcp_error}; NAT-PMP: {pmp_error}; UPnP: {error}"))
    }

    /// The search is unicast, since a multicast one would let any host of the link answer.
    async fn request_upnp_mapping(self, mut external_port: u16) -> Result<Mapping, Error> {
        let mut options = SearchOptions::default();
        options.broadcast_address = (self.ip, SSDP_PORT).into();
        let (device, address) = (search_gateway(options).await?, SocketAddr::V4(self.local_address));
        let add_port = |lifetime_s| {
            device.add_port(PortMappingProtocol::TCP, external_port, address, lifetime_s, DESCRIPTION)
        };
        match add_port(LIFETIME_S).await {
            Err(AddPortError::OnlyPermanentLeasesSupported) => add_port(0).await?,
            Err(AddPortError::PortInUse) => {
                external_port =
                    device.add_any_port(PortMappingProtocol::TCP, address, LIFETIME_S, DESCRIPTION).await?;
            }
            result => result?,
        }
        let lifetime = Duration::from_secs(LIFETIME_S.into());
        Ok(Mapping { external_port, granted_at: Instant::now(), lifetime, lease: Lease::Upnp(device.into()) })
    }
}

impl From<PortMapping> for Mapping {
    fn from(lease: PortMapping) -> Self {
        Self {
            external_port: lease.external_port().get(),
            granted_at: Instant::now(),
            lifetime: Duration::from_secs(lease.lifetime().into()),
            lease: Lease::Udp(lease),
        }
    }
}

impl Mapping {
    pub(super) fn get_protocol_name(&self) -> &'static str {
        match &self.lease {
            Lease::Udp(lease) if matches!(lease.mapping_type(), PortMappingType::NatPmp) => "NAT-PMP",
            Lease::Udp(_) => "PCP",
            Lease::Upnp(_) => "UPnP",
        }
    }

    pub(super) async fn remove(self) -> Result<(), Error> {
        match self.lease {
            Lease::Udp(lease) => Ok(lease.try_drop().await.map_err(|(error, _)| error)?),
            Lease::Upnp(device) => {
                Ok(device.remove_port(PortMappingProtocol::TCP, self.external_port).await?)
            }
        }
    }
}
