//! The socket, and the rule that only loopback goes without TLS.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// Connections beyond the limit wait here. The kernel may allow fewer.
const BACKLOG: i32 = 4096;

/// A certificate and its key.
#[derive(Clone)]
pub struct Tls(pub(crate) TlsAcceptor);

impl Tls {
    /// Both files are PEM. The first has the server's certificate, and then its chain.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self> {
        let chain: Vec<_> = CertificateDer::pem_file_iter(certificate)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read the certificate {}", certificate.display()))?;
        ensure!(!chain.is_empty(), "{} has no certificate in PEM", certificate.display());
        let secret = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("cannot read a private key in PEM from {}", key.display()))?;
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, secret)
            .with_context(|| {
                format!("cannot use {} with {}", key.display(), certificate.display())
            })?;
        Ok(Self(Arc::new(config).into()))
    }
}

/// How URLs begin.
#[derive(Clone)]
pub(crate) struct Origin {
    pub(crate) scheme: &'static str,
    pub(crate) authority: String,
}

/// A socket that listens.
pub struct Listener {
    pub(crate) socket: TcpListener,
    pub(crate) tls: Option<Tls>,
    pub(crate) origin: Origin,
}

impl Listener {
    /// Listens on `host:port`. Port 0 picks one.
    pub fn bind(address: &str, tls: Option<Tls>) -> Result<Self> {
        let found = address.to_socket_addrs().with_context(|| {
            format!("cannot listen on {address:?}, which must be like 127.0.0.1:8080")
        })?;
        let found = Vec::from_iter(found);
        ensure!(
            tls.is_some() || is_private(&found),
            "other machines can reach {address}, and the token must not cross a network in the clear; give --tls-cert and --tls-key, or listen on 127.0.0.1"
        );
        let socket =
            TcpListener::bind(&*found).with_context(|| format!("cannot listen on {address}"))?;
        rustix::net::listen(&socket, BACKLOG)?;
        socket.set_nonblocking(true)?;
        let (bound, given) = (socket.local_addr()?, address.rsplit_once(':').unwrap_or_default().0);
        let host = match bound.ip().is_unspecified() {
            true => rustix::system::uname().nodename().to_string_lossy().into_owned(),
            false if given.contains(':') && !given.starts_with('[') => format!("[{given}]"),
            false => given.into(),
        };
        let scheme = if tls.is_some() { "https" } else { "http" };
        Ok(Self {
            socket,
            tls,
            origin: Origin { scheme, authority: format!("{host}:{}", bound.port()) },
        })
    }
}

fn is_private(addresses: &[SocketAddr]) -> bool {
    addresses.iter().all(|it| it.ip().to_canonical().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_goes_without_tls() {
        let is =
            |all: &[&str]| is_private(&Vec::from_iter(all.iter().map(|it| it.parse().unwrap())));
        assert!(is(&["127.0.0.1:0", "127.1.2.3:80", "[::1]:0", "[::ffff:127.0.0.1]:0"]));
        for open in ["0.0.0.0:0", "[::]:0", "192.0.2.1:0"] {
            assert!(!is(&["127.0.0.1:0", open]), "{open}");
        }
    }
}
