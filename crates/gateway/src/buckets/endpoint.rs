//! The address of an S3 server, in a form that compares equal for equal addresses.

use axum::http::Uri;
use serde::Deserialize;
use std::{fmt, str::FromStr};

/// A scheme, a host and a port. Buckets are addressed by path, so no request names another host.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct BucketEndpoint(String);

fn normalize_url(url: &str) -> Option<String> {
    let uri: Uri = url.trim().to_ascii_lowercase().parse().ok()?;
    let (scheme, host) = (uri.scheme_str()?, uri.host().filter(|host| !host.is_empty())?);
    let default_port = [("http", 80), ("https", 443)].iter().find(|(name, _)| *name == scheme)?.1;
    let authority = uri.port_u16().map_or_else(|| host.into(), |port| format!("{host}:{port}"));
    let is_origin = uri.authority()?.as_str() == authority && uri.path_and_query()? == "/";
    let authority = if uri.port_u16() == Some(default_port) { host } else { &authority };
    is_origin.then(|| format!("{scheme}://{authority}"))
}

impl FromStr for BucketEndpoint {
    type Err = &'static str;

    /// The error does not repeat `url`, which may contain a password.
    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let message = "invalid bucket endpoint, expected http://HOST[:PORT] or https://HOST[:PORT]";
        normalize_url(url).map(Self).ok_or(message)
    }
}

impl TryFrom<String> for BucketEndpoint {
    type Error = &'static str;

    fn try_from(url: String) -> Result<Self, Self::Error> {
        url.parse()
    }
}

impl fmt::Display for BucketEndpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::normalize_url;

    #[test]
    fn only_an_origin_is_an_endpoint() {
        for (url, expected) in [
            (" HTTPS://Store.Test:443/", Some("https://store.test")),
            ("http://store.test:443", Some("http://store.test:443")),
            ("http://[::1]:9000", Some("http://[::1]:9000")),
            ("store.test", None),
            ("ftp://store.test", None),
            ("http://store.test:99999", None),
            ("http://store.test/bucket", None),
            ("http://store.test?query", None),
            ("http://user@store.test", None),
        ] {
            assert_eq!(normalize_url(url).as_deref(), expected, "{url}");
        }
    }
}
