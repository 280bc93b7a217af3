//! A network inside the test's process, with which a test can meddle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use saltpan_runtime::{Handler, Lane, Message, Network, Service, Unreachable};

#[derive(Clone, Copy, Default)]
pub struct Meddling {
    /// Added to every read of another node's flash.
    pub read_delay: Duration,
    /// Added to every shard that is sent to another node.
    pub write_delay: Duration,
    pub remote_caches_are_unreachable: bool,
    pub remote_caches_flip_a_bit: bool,
    /// The node at this address reaches the directory, and nothing else.
    pub cut_off: Option<&'static str>,
}

#[derive(Default)]
pub struct Wires {
    handlers: Mutex<BTreeMap<(String, Service), Arc<dyn Handler>>>,
    pub meddling: Mutex<Meddling>,
    pub cache_calls: AtomicU64,
}

/// One node's end.
pub struct Plug {
    pub wires: Arc<Wires>,
    pub address: String,
}

impl Plug {
    fn handler(&self, to: &str, service: Service) -> Option<Arc<dyn Handler>> {
        self.wires.handlers.lock().get(&(to.into(), service)).cloned()
    }
}

#[async_trait]
impl Network for Plug {
    fn serve(&self, service: Service, handler: Arc<dyn Handler>) {
        self.wires.handlers.lock().insert((self.address.clone(), service), handler);
    }

    async fn call(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        request: Message,
    ) -> Result<Message, Unreachable> {
        let meddling = *self.wires.meddling.lock();
        self.wires.cache_calls.fetch_add((service == Service::Cache).into(), Ordering::Relaxed);
        if service == Service::Cache && meddling.remote_caches_are_unreachable {
            return Err(Unreachable::Lost);
        }
        let is_cut = meddling.cut_off.is_some_and(|node| (node == to) != (node == self.address));
        if is_cut && service != Service::Directory {
            return Err(Unreachable::NotSent);
        }
        if lane == Lane::Write && !request.body.is_empty() && !meddling.write_delay.is_zero() {
            tokio::time::sleep(meddling.write_delay).await;
        }
        let handler = self.handler(to, service).ok_or(Unreachable::NotSent)?;
        let mut reply =
            tokio::spawn(handler.handle(request)).await.map_err(|_| Unreachable::Lost)?;
        if service == Service::Engine && lane != Lane::Write && !reply.body.is_empty() {
            tokio::time::sleep(meddling.read_delay).await;
        } else if service == Service::Cache && meddling.remote_caches_flip_a_bit {
            let mut body = reply.body.to_vec();
            body.iter_mut().skip(12_345).take(1).for_each(|byte| *byte ^= 1);
            reply.body = body.into();
        }
        Ok(reply)
    }

    async fn can_dial(&self, to: &str) -> bool {
        self.handler(to, Service::Directory).is_some()
    }

    fn send(&self, to: &str, service: Service, message: Message) {
        if let Some(handler) = self.handler(to, service) {
            tokio::spawn(handler.handle(message));
        }
    }
}
