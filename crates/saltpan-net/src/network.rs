//! The node's [`Network`].

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use parking_lot::Mutex;
use saltpan_runtime::{
    Destination, Handler, Lane, Message, Metrics, Network, Packets, Service, Unreachable,
};
use tokio::net::TcpSocket;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::key::PoolKey;
use crate::link::Link;
use crate::peer::Peer;
use crate::shared::Shared;
use crate::{handshake, inbound, liveness};

const BACKLOG: u32 = 4096;

/// Where a node listens, and whom it lets in.
pub struct NetConfig {
    /// The `host:port` to bind.
    pub listen: String,
    /// The `host:port` by which other nodes know this one. Calls to it use no socket.
    pub address: String,
    /// The pool's key.
    pub key: PoolKey,
}

/// A node's connections. Dropping it closes them all.
pub struct TcpNetwork {
    address: String,
    bound: SocketAddr,
    shared: Arc<Shared>,
    peers: Mutex<HashMap<String, Peer>>,
}

impl TcpNetwork {
    /// Starts listening. Handshakes, pings and the control lane, its handlers included, run on
    /// `control`, which nothing may keep busy for long. The other lanes run on `data`.
    pub fn bind(
        config: NetConfig,
        control: Handle,
        data: Handle,
        metrics: Metrics,
    ) -> io::Result<Arc<Self>> {
        let _inside = control.enter();
        let listen =
            config.listen.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(listen)?;
        let listener = socket.listen(BACKLOG)?;
        let shared = Arc::new(Shared::new(config.key, control.clone(), data, &metrics));
        let network = Arc::new(Self {
            address: config.address,
            bound: listener.local_addr()?,
            shared: shared.clone(),
            peers: Mutex::default(),
        });
        shared.spawn(Lane::Control, inbound::listen(shared.clone(), listener));
        shared.spawn(Lane::Control, watch_peers(Arc::downgrade(&network)));
        Ok(network)
    }

    /// Goes on with another key. Connections that were made with a secret which it lacks are closed.
    pub fn set_key(&self, key: PoolKey) {
        self.shared.key.send_replace(key);
    }

    /// The address that was bound.
    pub fn local_address(&self) -> SocketAddr {
        self.bound
    }

    fn link(&self, to: &str, lane: Lane) -> Option<Arc<Link>> {
        let mut peers = self.peers.lock();
        match peers.get_mut(to) {
            Some(peer) => peer.link(&self.shared, lane),
            None => peers.entry(to.to_owned()).or_insert(Peer::new(to)).link(&self.shared, lane),
        }
    }

    fn link_for(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        request: &Message,
    ) -> Result<Arc<Link>, Unreachable> {
        if !request.fits() {
            tracing::error!(?service, "a request is too large to send");
            return Err(Unreachable::NotSent);
        }
        self.link(to, lane).ok_or(Unreachable::NotSent)
    }

    fn deliver_here(
        &self,
        lane: Lane,
        service: Service,
        message: Message,
    ) -> Option<JoinHandle<Message>> {
        let runtime = self.shared.runtime(lane);
        let _inside = runtime.enter();
        Some(runtime.spawn(self.shared.handler(service)?.handle(message)))
    }
}

async fn watch_peers(network: Weak<TcpNetwork>) {
    loop {
        tokio::time::sleep(liveness::TICK).await;
        let Some(network) = network.upgrade() else { return };
        network.peers.lock().retain(|_, peer| peer.tick(&network.shared));
    }
}

#[async_trait]
impl Network for TcpNetwork {
    fn serve(&self, service: Service, handler: Arc<dyn Handler>) {
        self.shared.set_handler(service, handler);
    }

    async fn call(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        request: Message,
    ) -> Result<Message, Unreachable> {
        if to == self.address {
            let reply = self.deliver_here(lane, service, request).ok_or(Unreachable::Lost)?;
            return reply.await.map_err(|_| Unreachable::Lost);
        }
        self.link_for(to, lane, service, &request)?.call(service, request, None).await
    }

    async fn call_into(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        request: Message,
        into: Arc<dyn Destination>,
    ) -> Result<Message, Unreachable> {
        if to == self.address {
            return Ok(self.call(to, lane, service, request).await?.move_body_to(&*into));
        }
        self.link_for(to, lane, service, &request)?.call(service, request, Some(into)).await
    }

    async fn can_dial(&self, to: &str) -> bool {
        handshake::probe(to, &self.shared.current_key()).await.is_ok()
    }

    async fn is_refused_by(&self, to: &str) -> bool {
        let probed = handshake::probe(to, &self.shared.current_key()).await;
        probed.is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
    }

    fn packets_to(&self, to: &str) -> Packets {
        self.peers.lock().get(to).map(Peer::packets).unwrap_or_default()
    }

    async fn has_exited(&self, to: &str) -> bool {
        let Ok(mut addresses) = tokio::net::lookup_host(to).await else { return false };
        addresses.all(|address| address.ip().is_loopback() && is_free(address))
    }

    fn send(&self, to: &str, service: Service, message: Message) {
        if to == self.address {
            self.deliver_here(Lane::Control, service, message);
        } else if let Some(link) = self.link(to, Lane::Control).filter(|_| message.fits()) {
            link.notify(service, message);
        }
    }
}

impl Drop for TcpNetwork {
    fn drop(&mut self) {
        self.shared.stopped.cancel();
    }
}

/// Whether nothing listens at an address of this machine. A node may start there during the trial,
/// since a socket that does not listen is in nobody's way.
fn is_free(address: SocketAddr) -> bool {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    socket.is_ok_and(|it| it.set_reuseaddr(true).and_then(|()| it.bind(address)).is_ok())
}
