//! A simulated network that is as unkind as the [`Network`] contract allows.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{FakeHost, SeededRng, World};
use crate::{Handler, Lane, Message, Network, Packets, Platform, Service, Unreachable};

/// How long a peer may show no sign of life before calls to it fail.
const SILENCE_LIMIT: Duration = Duration::from_secs(2);
/// How often a blocked message or a waiting caller looks again.
const RECHECK: Duration = Duration::from_millis(200);
/// What a lost packet costs its connection.
const STALL_MS: Range<u64> = 200..1000;
/// What one costs that is missed at once, and sent again without a timeout.
const RESEND_TIME: Duration = Duration::from_millis(5);
/// How long a request may linger in some buffer after its caller gave up.
const LINGER_MS: Range<u64> = 0..30_000;
/// How much of a message a narrow link carries before it turns to the next.
const PACKET_BYTES: usize = 8 << 10;

/// How well the wires work. Chances are for each message.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// The time one way.
    pub delay_ms: Range<u64>,
    /// The probability of a lost packet, which holds up the message and those behind it.
    pub stall_percent: u64,
    /// The probability that the connection breaks under the message.
    pub break_percent: u64,
}

impl Default for Conditions {
    fn default() -> Self {
        Self { delay_ms: 0..3, stall_percent: 0, break_percent: 0 }
    }
}

/// The wires between simulated hosts. Clones share them.
#[derive(Clone)]
pub struct FakeNetwork {
    world: World,
    rng: SeededRng,
    wires: Arc<Mutex<Wires>>,
}

#[derive(Default)]
struct Wires {
    ports: BTreeMap<String, Arc<Port>>,
    /// For each sender, those that cannot hear it.
    cuts: BTreeMap<String, BTreeSet<String>>,
    /// These take no calls or notices, though their own calls are answered.
    undiallable: BTreeSet<String>,
    /// The bytes a second of each narrow link, and when it will have carried all that it has been given.
    narrow_links: BTreeMap<String, (u64, Instant)>,
    /// The percentage of packets that is lost on the way to each of these.
    lossy_links: BTreeMap<String, u64>,
    /// By sender and receiver. They are counted only while some link is lossy.
    packets: BTreeMap<(String, String), Packets>,
    /// See [`FakeNetwork::buffer_for_paused_hosts`].
    buffers_for_paused: bool,
    conditions: Conditions,
    conditions_at: BTreeMap<String, Conditions>,
    bytes_per_s_to: BTreeMap<String, u64>,
    largest_body_to: BTreeMap<String, usize>,
    /// By sender. See [`FakeNetwork::hold_back`].
    held: BTreeMap<String, Vec<Parcel>>,
}

/// Where one host listens.
struct Port {
    address: String,
    host: FakeHost,
    handlers: Mutex<BTreeMap<Service, Arc<dyn Handler>>>,
}

impl FakeNetwork {
    /// A network in good order.
    pub fn new(world: &World) -> Self {
        Self { world: world.clone(), rng: world.rng(), wires: Arc::default() }
    }

    /// Gives `host` this address, in place of any earlier host.
    pub fn attach(&self, host: &FakeHost, address: &str) -> Arc<dyn Network> {
        let port = Arc::new(Port {
            address: address.into(),
            host: host.clone(),
            handlers: Mutex::default(),
        });
        self.wires.lock().ports.insert(address.into(), port.clone());
        let listening = Listening(port.clone());
        host.spawn(Box::pin(async move {
            let _until_killed = listening;
            pending().await
        }));
        Arc::new(Endpoint { network: self.clone(), port, last_sent: Mutex::default() })
    }

    /// From now on a paused host gets its messages as soon as it runs again, as from its kernel's buffers.
    /// Otherwise it gets only those that are resent just while it runs, so one that stutters may be deaf.
    pub fn buffer_for_paused_hosts(&self) {
        self.wires.lock().buffers_for_paused = true;
    }

    /// The result gives `address` back to the host that has it now.
    pub fn remember_host_at(&self, address: &str) -> impl FnOnce() + use<> {
        let (wires, port) = (self.wires.clone(), self.wires.lock().ports.get(address).cloned());
        move || wires.lock().ports.extend(port.map(|port| (port.address.clone(), port)))
    }

    /// Loses everything that `from` sends to `to`.
    pub fn cut_one_way(&self, from: &str, to: &str) {
        self.set_cut(from, to, true);
    }

    /// Cuts or heals the way from `from` to `to`.
    pub fn set_cut(&self, from: &str, to: &str, is_cut: bool) {
        let mut wires = self.wires.lock();
        let deaf = wires.cuts.entry(from.into()).or_default();
        if is_cut {
            deaf.insert(to.into())
        } else {
            deaf.remove(to)
        };
    }

    /// Loses everything between `a` and `b`.
    pub fn cut(&self, a: &str, b: &str) {
        self.cut_one_way(a, b);
        self.cut_one_way(b, a);
    }

    /// Cuts `address` off from every other that has been attached.
    pub fn isolate(&self, address: &str) {
        let all: Vec<_> = self.wires.lock().ports.keys().cloned().collect();
        all.iter().for_each(|other| self.cut(address, other));
    }

    /// Puts a firewall before `address` that turns away whoever dials it, or takes that away.
    pub fn set_undiallable(&self, address: &str, is_undiallable: bool) {
        let all = &mut self.wires.lock().undiallable;
        if is_undiallable {
            all.insert(address.into())
        } else {
            all.remove(address)
        };
    }

    /// Has all the traffic to and from `address` share a link of this speed, or ends that.
    pub fn set_narrow_link(&self, address: &str, bytes_per_s: Option<u64>) {
        let links = &mut self.wires.lock().narrow_links;
        match bytes_per_s {
            Some(bytes_per_s) => links.insert(address.into(), (bytes_per_s, Instant::now())),
            None => links.remove(address),
        };
    }

    /// Takes a message over any narrow link between two addresses. Messages share it packet by packet.
    async fn cross_narrow_link(&self, ends: [&str; 2], message: &Message) {
        let mut left = message.head.len() + message.body.len();
        while left > 0 && ends[0] != ends[1] {
            let bytes = left.min(PACKET_BYTES);
            let crossed_at = ends.iter().find_map(|&end| {
                let mut wires = self.wires.lock();
                let (bytes_per_s, free_at) = wires.narrow_links.get_mut(end)?;
                let time = Duration::from_secs_f64(bytes as f64 / *bytes_per_s as f64);
                *free_at = Instant::now().max(*free_at) + time;
                Some(*free_at)
            });
            let Some(crossed_at) = crossed_at else { return };
            sleep_until(crossed_at).await;
            left -= bytes;
        }
    }

    /// Loses this share of the packets of requests to `address`, each of which is soon sent again.
    pub fn set_lossy_link(&self, address: &str, percent: u64) {
        let links = &mut self.wires.lock().lossy_links;
        links.insert(address.into(), percent);
        links.retain(|_, percent| *percent > 0);
    }

    /// The time that it takes to send the lost packets of a message again, if there are any.
    fn lose_packets(&self, [from, to]: [&str; 2], message: &Message) -> Option<Duration> {
        let mut wires = self.wires.lock();
        wires.lossy_links.first_key_value()?;
        let percent = wires.lossy_links.get(to).copied().filter(|_| from != to).unwrap_or(0);
        let sent = (message.head.len() + message.body.len()).div_ceil(PACKET_BYTES) as u64;
        let lost = (0..sent).filter(|_| self.rng.percent(percent)).count() as u64;
        let total = wires.packets.entry((from.into(), to.into())).or_default();
        *total = [*total, Packets { sent, lost }].into_iter().sum();
        (lost > 0).then(|| RESEND_TIME * lost as u32)
    }

    fn is_turned_away(&self, from: &str, to: &str) -> bool {
        from != to && self.wires.lock().undiallable.contains(to)
    }

    /// Heals every cut.
    pub fn heal(&self) {
        self.wires.lock().cuts.clear();
    }

    /// Sets the conditions everywhere.
    pub fn set_conditions(&self, conditions: Conditions) {
        self.wires.lock().conditions = conditions;
    }

    /// Sets other conditions for traffic to and from `address`, or ends them.
    pub fn set_conditions_at(&self, address: &str, conditions: Option<Conditions>) {
        let special = &mut self.wires.lock().conditions_at;
        match conditions {
            Some(conditions) => special.insert(address.into(), conditions),
            None => special.remove(address),
        };
    }

    /// Limits how fast each connection to `address` carries requests and notices.
    pub fn set_bandwidth_to(&self, address: &str, bytes_per_s: u64) {
        self.wires.lock().bytes_per_s_to.insert(address.into(), bytes_per_s);
    }

    /// The size of the largest body that a request or notice to `address` has had.
    pub fn largest_body_to(&self, address: &str) -> usize {
        self.wires.lock().largest_body_to.get(address).copied().unwrap_or(0)
    }

    fn note_body(&self, to: &str, bytes: usize) {
        if bytes > self.largest_body_to(to) {
            self.wires.lock().largest_body_to.insert(to.into(), bytes);
        }
    }

    /// Holds back the requests that `from` sends during `time`. They are lost to it, and arrive when
    /// the result is called.
    pub async fn hold_back(&self, from: &str, time: Duration) -> impl FnOnce() + use<> {
        self.wires.lock().held.insert(from.into(), Vec::new());
        sleep(time).await;
        let held = self.wires.lock().held.remove(from);
        || held.into_iter().flatten().for_each(|parcel| parcel.deliver(None))
    }

    fn time_on_wire(&self, to: &str, message: &Message) -> Option<Duration> {
        let bytes_per_s = *self.wires.lock().bytes_per_s_to.get(to)?;
        let bytes = message.head.len() + message.body.len();
        Some(Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64))
    }

    fn is_cut(&self, from: &str, to: &str) -> bool {
        from != to && self.wires.lock().cuts.get(from).is_some_and(|deaf| deaf.contains(to))
    }

    /// How long a message takes, or `None` if the connection breaks under it.
    fn draw_transit(&self, from: &str, to: &str) -> Option<Duration> {
        if from == to {
            return Some(Duration::ZERO);
        }
        let wires = self.wires.lock();
        let special = wires.conditions_at.get(from).or_else(|| wires.conditions_at.get(to));
        let conditions = special.unwrap_or(&wires.conditions);
        let stall_ms = if self.rng.percent(conditions.stall_percent) { STALL_MS } else { 0..0 };
        let transit = self.rng.millis(conditions.delay_ms.clone()) + self.rng.millis(stall_ms);
        (!self.rng.percent(conditions.break_percent)).then_some(transit)
    }

    /// Waits for a way from `from` to `to`, and says whether one opened within `patience`.
    async fn await_way(&self, from: &Port, to: &Port, patience: Duration) -> bool {
        let deadline = Instant::now() + patience;
        while self.is_cut(&from.address, &to.address) || to.host.is_paused() {
            if Instant::now() >= deadline || to.host.is_dead() {
                return false;
            }
            let is_buffered = self.wires.lock().buffers_for_paused && to.host.is_paused();
            sleep(if is_buffered { Duration::from_millis(1) } else { RECHECK }).await;
        }
        true
    }
}

/// Handlers refer to the network, so a port must let go of them when its host dies.
struct Listening(Arc<Port>);

impl Drop for Listening {
    fn drop(&mut self) {
        let handlers = std::mem::take(&mut *self.0.handlers.lock());
        drop(handlers);
    }
}

/// A message on its way.
struct Parcel {
    from: Arc<Port>,
    to: Arc<Port>,
    service: Service,
    message: Message,
    /// Dropping it tells the caller that the connection broke.
    reply: Option<oneshot::Sender<Message>>,
}

impl Parcel {
    /// `ahead` ends when the lane's previous message has left the wire, and dropping `behind` says
    /// the same of this one.
    async fn travel(
        mut self,
        network: FakeNetwork,
        ahead: Option<oneshot::Receiver<()>>,
        behind: oneshot::Sender<()>,
    ) {
        let sent = Instant::now();
        network.note_body(&self.to.address, self.message.body.len());
        let transit = network.draw_transit(&self.from.address, &self.to.address);
        if let Some(ahead) = ahead {
            let _ = ahead.await;
        }
        let Some(transit) = transit else { return };
        if sent + transit > Instant::now() {
            sleep_until(sent + transit).await;
        }
        if let Some(time) = network.time_on_wire(&self.to.address, &self.message) {
            sleep(time).await;
        }
        let ends = [&*self.from.address, &self.to.address];
        if let Some(time) = network.lose_packets(ends, &self.message) {
            sleep(time).await;
        }
        network.cross_narrow_link(ends, &self.message).await;
        let patience = SILENCE_LIMIT.saturating_sub(sent.elapsed());
        if network.await_way(&self.from, &self.to, patience).await {
            return self.deliver(Some(behind));
        }
        // The connection is given up. A request on it may yet arrive, after later ones.
        drop(behind);
        let is_request = self.reply.take().is_some();
        if is_request
            && network.await_way(&self.from, &self.to, network.rng.millis(LINGER_MS)).await
        {
            sleep(network.rng.millis(0..1000)).await;
            self.deliver(None);
        }
    }

    fn deliver(self, behind: Option<oneshot::Sender<()>>) {
        let Self { to, service, message, reply, .. } = self;
        to.host.clone().spawn(Box::pin(async move {
            let Some(handler) = to.handlers.lock().get(&service).cloned() else { return };
            let answering = handler.handle(message);
            drop(behind);
            let mut answer = answering.await;
            // As on a wire, the sender's memory is free once it is sent, whatever the receiver keeps.
            answer.body = bytes::Bytes::copy_from_slice(&answer.body);
            if let Some(reply) = reply {
                let _ = reply.send(answer);
            }
        }));
    }
}

struct Endpoint {
    network: FakeNetwork,
    port: Arc<Port>,
    last_sent: Mutex<BTreeMap<(String, Lane), oneshot::Receiver<()>>>,
}

impl Endpoint {
    fn find(&self, address: &str) -> Option<Arc<Port>> {
        if self.network.is_turned_away(&self.port.address, address) {
            return None;
        }
        self.network.wires.lock().ports.get(address).filter(|port| !port.host.is_dead()).cloned()
    }

    fn post(&self, lane: Lane, parcel: Parcel) {
        if parcel.reply.is_some()
            && let Some(held) = self.network.wires.lock().held.get_mut(&self.port.address)
        {
            return held.push(Parcel { reply: None, ..parcel });
        }
        let (behind, next_ahead) = oneshot::channel();
        let ahead = self.last_sent.lock().insert((parcel.to.address.clone(), lane), next_ahead);
        self.network.world.spawn(parcel.travel(self.network.clone(), ahead, behind));
    }

    fn is_cut_from(&self, peer: &str) -> bool {
        self.network.is_cut(&self.port.address, peer)
            || self.network.is_cut(peer, &self.port.address)
    }

    async fn await_reply(
        &self,
        peer: &Port,
        mut reply: oneshot::Receiver<Message>,
    ) -> Option<Message> {
        let mut heard = Instant::now();
        let answer = loop {
            if let Ok(answer) = timeout(RECHECK, &mut reply).await {
                break answer.ok();
            }
            if !self.is_cut_from(&peer.address) && !peer.host.is_paused() {
                heard = Instant::now();
            } else if heard.elapsed() >= SILENCE_LIMIT {
                return None;
            }
        };
        let transit = self.network.draw_transit(&peer.address, &self.port.address)?;
        if !transit.is_zero() {
            sleep(transit).await;
        }
        if let Some(answer) = &answer {
            self.network.cross_narrow_link([&peer.address, &self.port.address], answer).await;
        }
        let patience = SILENCE_LIMIT.saturating_sub(heard.elapsed());
        let arrived = self.network.await_way(peer, &self.port, patience).await;
        answer.filter(|_| arrived)
    }
}

#[async_trait]
impl Network for Endpoint {
    fn serve(&self, service: Service, handler: Arc<dyn Handler>) {
        if !self.port.host.is_dead() {
            self.port.handlers.lock().insert(service, handler);
        }
    }

    async fn call(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        message: Message,
    ) -> Result<Message, Unreachable> {
        assert!(message.fits(), "a message is larger than the network carries");
        let Some(peer) = self.find(to).filter(|_| !self.port.host.is_dead()) else {
            sleep(if self.is_cut_from(to) { SILENCE_LIMIT } else { Duration::from_millis(1) })
                .await;
            return Err(Unreachable::NotSent);
        };
        let (reply, replied) = oneshot::channel();
        let (from, reply) = (self.port.clone(), Some(reply));
        self.post(lane, Parcel { from, to: peer.clone(), service, message, reply });
        self.await_reply(&peer, replied).await.ok_or(Unreachable::Lost)
    }

    fn packets_to(&self, to: &str) -> Packets {
        let ends = (self.port.address.clone(), to.to_owned());
        self.network.wires.lock().packets.get(&ends).copied().unwrap_or_default()
    }

    async fn can_dial(&self, to: &str) -> bool {
        let (network, own) = (&self.network, &*self.port);
        let Some(peer) = self.find(to) else { return false };
        for (from, to) in [(own, &*peer), (&*peer, own)] {
            let Some(transit) = network.draw_transit(&from.address, &to.address) else {
                return false;
            };
            sleep(transit).await;
            if !network.await_way(from, to, SILENCE_LIMIT).await {
                return false;
            }
        }
        true
    }

    fn send(&self, to: &str, service: Service, message: Message) {
        if let Some(to) = self.find(to).filter(|_| !self.port.host.is_dead()) {
            let from = self.port.clone();
            self.post(Lane::Control, Parcel { from, to, service, message, reply: None });
        }
    }
}
