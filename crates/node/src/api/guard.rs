//! Refuses requests that a web page of another site makes the operator's browser send.
//!
//! Such a page has two routes to an API on loopback. It can name the API's address, and the browser then marks
//! the request with `Origin` or `Sec-Fetch-Site`. Or it can point its own DNS name at that address (DNS
//! rebinding), and `Host` then holds that name.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;

use super::error::ApiError;

/// The values of `Host` that name this API.
#[derive(Debug)]
pub(super) struct AllowedHosts {
    pub(super) bound_ip: IpAddr,
    pub(super) names: Vec<String>,
}

impl AllowedHosts {
    fn contains(&self, host: &str) -> bool {
        let is_own_ip =
            |ip: IpAddr| ip.is_loopback() || ip == self.bound_ip || self.bound_ip.is_unspecified();
        host.trim_matches(['[', ']']).parse().is_ok_and(is_own_ip)
            || host.eq_ignore_ascii_case("localhost")
            || self.names.iter().any(|name| name.eq_ignore_ascii_case(host))
    }

    fn check_request(&self, path: &str, headers: &HeaderMap) -> Result<(), String> {
        let get_header =
            |name: &str| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
        let host = get_header(HOST.as_str()).ok_or("the request has no Host header")?;
        if !host.parse::<Authority>().is_ok_and(|authority| self.contains(authority.host())) {
            return Err(format!("Host `{host}` does not name this API; --api-host allows a name"));
        }
        if let Some(origin) = get_header(ORIGIN.as_str())
            && !origin.split_once("://").is_some_and(|(_, authority)| authority.eq_ignore_ascii_case(&host))
        {
            return Err(format!("Origin `{origin}` is not the origin of this API"));
        }
        // A link to the status page is harmless. A link or an image could otherwise start a block stream.
        let is_link_to_page =
            path == "/" && get_header("sec-fetch-mode").is_some_and(|mode| mode == "navigate");
        match get_header("sec-fetch-site") {
            Some(site) if site != "same-origin" && site != "none" && !is_link_to_page => {
                Err(format!("Sec-Fetch-Site is `{site}`; only the API's own origin may send requests"))
            }
            _ => Ok(()),
        }
    }
}

pub(super) async fn refuse_other_sites(
    State(allowed_hosts): State<Arc<AllowedHosts>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    allowed_hosts
        .check_request(request.uri().path(), request.headers())
        .map_err(|cause| ApiError::new(StatusCode::FORBIDDEN, cause))?;
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_allowed(bound_ip: &str, path: &str, headers: &[(&str, &str)]) -> bool {
        let allowed_hosts =
            AllowedHosts { bound_ip: bound_ip.parse().unwrap(), names: vec!["node.example".to_owned()] };
        let headers = headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        allowed_hosts.check_request(path, &headers.collect()).is_ok()
    }

    #[test]
    fn host_must_name_this_api() {
        for host in ["127.0.0.1:7411", "[::1]:7411", "LOCALHOST:9000", "node.example"] {
            assert!(is_allowed("127.0.0.1", "/", &[("host", host)]), "{host}");
        }
        for host in ["other.example:7411", "localhost.other.example", "127.0.0.1.example", "192.0.2.1", ""] {
            assert!(!is_allowed("127.0.0.1", "/", &[("host", host)]), "{host}");
        }
        assert!(!is_allowed("127.0.0.1", "/", &[]));
    }

    #[test]
    fn wildcard_address_allows_every_ip_but_no_other_name() {
        assert!(is_allowed("0.0.0.0", "/", &[("host", "192.0.2.1:7411")]));
        assert!(!is_allowed("0.0.0.0", "/", &[("host", "other.example:7411")]));
    }

    #[test]
    fn origin_must_equal_host() {
        let check_origin =
            |origin| is_allowed("127.0.0.1", "/v1/blocks", &[("host", "localhost:7411"), ("origin", origin)]);
        assert!(check_origin("http://localhost:7411"));
        for origin in ["http://localhost:8080", "http://other.example", "null"] {
            assert!(!check_origin(origin), "{origin}");
        }
    }

    #[test]
    fn other_sites_may_link_only_to_the_status_page() {
        let headers =
            [("host", "localhost"), ("sec-fetch-site", "cross-site"), ("sec-fetch-mode", "navigate")];
        assert!(is_allowed("127.0.0.1", "/", &headers));
        assert!(!is_allowed("127.0.0.1", "/v1/blocks", &headers));
    }
}
