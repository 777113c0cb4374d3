//! Name resolution for HTTP clients on a host that has no free thread.

use std::io::ErrorKind;

use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;
use ureq::unversioned::transport::time::Duration;

/// `ureq` starts a thread for each lookup with a timeout, even of an IP address. If that thread cannot start, this resolves
/// on the calling thread, where only the system resolver's timeouts apply.
#[derive(Debug, Default)]
pub struct FallbackResolver(DefaultResolver);

impl Resolver for FallbackResolver {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        match self.0.resolve(uri, config, timeout) {
            Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {
                self.0.resolve(uri, config, NextTimeout { after: Duration::NotHappening, ..timeout })
            }
            result => result,
        }
    }
}
