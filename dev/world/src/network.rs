//! The simulated network.
//!
//! The fault model: any request or reply may be delayed or lost, a request may be carried out twice or long
//! after its caller gave up, a handler may be dropped once its caller has gone, and any link may be cut in one
//! direction or both.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::Arc,
    time::Duration,
};

use cairn_core::{Principal, Result, ensure, error};
use cairn_env::{Endpoint, Intake, Payload, Runtime};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use crate::{Dice, Process};

/// A caller gives up on a peer that misses this many probes in a row: `Network::call`'s second and a half.
const MISSED_PROBES: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// How the network treats messages on links that aren't cut. The default is a sound local network.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Each message takes 1 ms, and up to this much more.
    pub jitter: Duration,
    /// The share of requests, and of replies, that are lost.
    pub loss: f64,
    /// The share of requests, lost ones too, of which a stray copy arrives later.
    pub duplication: f64,
    /// How much later, at most.
    pub stray_delay: Duration,
}

impl Default for Weather {
    fn default() -> Self {
        Self {
            jitter: Duration::from_millis(1),
            loss: 0.0,
            duplication: 0.0,
            stray_delay: Duration::from_secs(20),
        }
    }
}

/// A process's own link to the rest of the network. Messages that cross it the same way share its rate.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub bytes_per_second: u64,
    /// Each way.
    pub delay: Duration,
}

/// Each way.
const DELAY_BETWEEN_SITES: Duration = Duration::from_millis(10);
const PACKET_BYTES: usize = 1500;
/// Messages take turns on a link, this much at a time.
const TURN_BYTES: usize = 16 << 10;
/// A smaller message doesn't count towards an [`Intake`].
const LARGE_BYTES: usize = 64 << 10;

struct Shaped {
    link: Link,
    /// When each direction, out and then in, has carried all that it was given.
    free_at: [Instant; 2],
    bytes: [u64; 2],
}

#[derive(Default)]
struct State {
    links: BTreeMap<Arc<str>, Shaped>,
    /// The rate of each message from one process to another, where that is limited.
    paths: BTreeMap<(Arc<str>, Arc<str>), u64>,
    processes: BTreeMap<Arc<str>, Process>,
    cuts: BTreeSet<(Arc<str>, Arc<str>)>,
    failing_methods: BTreeSet<&'static str>,
    /// The paths that lose every message of more than a packet.
    narrow: BTreeSet<(Arc<str>, Arc<str>)>,
    isolated: BTreeSet<Arc<str>>,
    without_ledger: BTreeSet<Arc<str>>,
    closed_ports: BTreeSet<Arc<str>>,
    intakes: BTreeMap<Arc<str>, Intake>,
    /// The site of each process, or of each family of them.
    sites: BTreeMap<Arc<str>, Arc<str>>,
    bytes_between_sites: u64,
    weather: Weather,
    /// Beyond [`MISSED_PROBES`].
    extra_probes: u32,
    calls: BTreeMap<&'static str, usize>,
    calls_by: BTreeMap<Arc<str>, Calls>,
}

/// How often one process has called each address and method.
pub type Calls = BTreeMap<(Arc<str>, &'static str), usize>;

/// The links between processes, by name. Cuts outlast restarts.
pub struct Net {
    state: Mutex<State>,
    dice: Dice,
}

impl Net {
    pub(crate) fn new(dice: Dice) -> Self {
        Self { state: Mutex::default(), dice }
    }

    pub(crate) fn attach(&self, process: &Process) {
        let old = self.state.lock().processes.insert(process.name().clone(), process.clone());
        assert!(old.is_none_or(|old| old.is_crashed()), "{} is already running", process.name());
    }

    pub(crate) fn shut_down(&self) {
        let processes = std::mem::take(&mut self.state.lock().processes);
        processes.values().for_each(Process::crash);
    }

    pub fn set_weather(&self, weather: Weather) {
        self.state.lock().weather = weather;
    }

    /// Has callers bear this much more silence, as they do on a network that is full.
    pub fn lengthen_patience(&self, by: Duration) {
        self.state.lock().extra_probes = by.div_duration_f64(PROBE_INTERVAL) as u32;
    }

    pub fn set_link(&self, name: &str, link: Link) {
        self.state
            .lock()
            .links
            .insert(name.into(), Shaped { link, free_at: [Instant::now(); 2], bytes: [0; 2] });
    }

    /// Puts the process `name` in a site, and all whose names begin with `name.`. Messages between sites take longer.
    pub fn set_site(&self, name: &str, site: &str) {
        self.state.lock().sites.insert(name.into(), site.into());
    }

    pub fn bytes_between_sites(&self) -> u64 {
        self.state.lock().bytes_between_sites
    }

    /// Has each message from `from` to `to` trickle, as on a connection that has lost packets. No link is busier for it.
    pub fn set_trickle(&self, from: &str, to: &str, bytes_per_second: u64) {
        self.state.lock().paths.insert((from.into(), to.into()), bytes_per_second);
    }

    /// The bytes that a process has sent, and received, since [`Net::set_link`].
    pub fn bytes_over_link(&self, name: &str) -> [u64; 2] {
        self.state.lock().links[name].bytes
    }

    /// Loses what `from` sends to `to`. Calls the other way are carried out, but their replies are lost. The name
    /// `web.*` stands for every process whose name begins with `web.`.
    pub fn cut(&self, from: &str, to: &str) {
        self.state.lock().cuts.insert((from.into(), to.into()));
    }

    /// Loses only the messages from `from` to `to` that need more than a plain packet, as a switch without jumbo frames does.
    pub fn cut_large(&self, from: &str, to: &str) {
        self.state.lock().narrow.insert((from.into(), to.into()));
    }

    /// Undoes one [`Net::cut`].
    pub fn mend(&self, from: &str, to: &str) {
        self.state.lock().cuts.remove(&(from.into(), to.into()));
    }

    /// Cuts every link between the two sides, both ways.
    pub fn partition(&self, side: &[impl AsRef<str>], other_side: &[impl AsRef<str>]) {
        for one in side {
            for other in other_side {
                self.cut(one.as_ref(), other.as_ref());
                self.cut(other.as_ref(), one.as_ref());
            }
        }
    }

    /// Cuts a process off from all others, including those that start later.
    pub fn isolate(&self, name: &str) {
        self.state.lock().isolated.insert(name.into());
    }

    /// Loses the calls to a process, as its firewall might. Its own calls still get their replies.
    pub fn close_port(&self, name: &str) {
        self.state.lock().closed_ports.insert(name.into());
    }

    /// Loses a process's requests to the ledger, whichever node they go to, and no others.
    pub fn set_without_ledger(&self, name: &str, is_without: bool) {
        let names = &mut self.state.lock().without_ledger;
        let _ = if is_without { names.insert(name.into()) } else { names.remove(name) };
    }

    /// Has every call of this method fail at once.
    pub fn fail_calls_of(&self, method: &'static str) {
        self.state.lock().failing_methods.insert(method);
    }

    /// Mends every link. The weather stays.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.cuts.clear();
        state.narrow.clear();
        state.failing_methods.clear();
        state.isolated.clear();
        state.without_ledger.clear();
        state.closed_ports.clear();
    }

    /// How many calls of each method have been made.
    pub fn calls(&self) -> BTreeMap<&'static str, usize> {
        self.state.lock().calls.clone()
    }

    pub fn calls_by(&self, name: &str) -> Calls {
        self.state.lock().calls_by.get(name).cloned().unwrap_or_default()
    }

    fn is_open(&self, from: &Arc<str>, to: &Arc<str>) -> bool {
        let state = self.state.lock();
        let isolated = state.isolated.contains(from) || state.isolated.contains(to);
        let family = |name: &Arc<str>| {
            name.split_once('.').map_or(name.clone(), |(first, _)| format!("{first}.*").into())
        };
        let is_cut = !state.cuts.is_empty()
            && [(from.clone(), to.clone()), (family(from), family(to))]
                .iter()
                .any(|link| state.cuts.contains(link));
        from == to || !(isolated || is_cut)
    }

    fn process(&self, name: &str) -> Option<Process> {
        self.state.lock().processes.get(name).cloned()
    }

    fn answers_probe(&self, from: &Arc<str>, to: &Arc<str>) -> bool {
        self.is_open(from, to)
            && self.is_open(to, from)
            && self.process(to).is_some_and(|peer| !peer.is_paused())
    }

    pub(crate) fn intake(&self, name: &str) -> Intake {
        self.state.lock().intakes.get(name).copied().unwrap_or_default()
    }

    async fn cross_link(&self, name: &Arc<str>, direction: usize, bytes: usize) {
        let note = |crossed: usize, time| {
            if direction == 1 && bytes >= LARGE_BYTES {
                let mut state = self.state.lock();
                let intake = state.intakes.entry(name.clone()).or_default();
                *intake = Intake { bytes: intake.bytes + crossed as u64, time: intake.time + time };
            }
        };
        let Some(link) = self.state.lock().links.get(name).map(|shaped| shaped.link) else {
            return note(bytes, Duration::ZERO);
        };
        for start in (0..bytes).step_by(TURN_BYTES) {
            let turn = (bytes - start).min(TURN_BYTES) as u64;
            let done = {
                let mut state = self.state.lock();
                let shaped = state.links.get_mut(name).expect("links are never removed");
                shaped.bytes[direction] += turn;
                let free_at = &mut shaped.free_at[direction];
                *free_at = Instant::now().max(*free_at)
                    + Duration::from_nanos(turn * 1_000_000_000 / shaped.link.bytes_per_second);
                *free_at
            };
            let time = done - Instant::now();
            sleep_until(done).await;
            note(turn as usize, time);
        }
        wait(link.delay).await;
    }

    async fn cross_sites(&self, from: &str, to: &str, bytes: usize) {
        {
            let mut state = self.state.lock();
            let site = |name: &str| state.sites.get(name.split('.').next()?);
            if site(from).zip(site(to)).is_none_or(|(from, to)| from == to) {
                return;
            }
            state.bytes_between_sites += bytes as u64;
        }
        sleep(DELAY_BETWEEN_SITES).await;
    }

    /// Carries one message, and says whether it arrived.
    async fn carry(&self, from: &Arc<str>, to: &Arc<str>, bytes: usize) -> bool {
        let trickle = self.state.lock().paths.get(&(from.clone(), to.clone())).copied();
        if let Some(bytes_per_second) = trickle.filter(|_| bytes >= LARGE_BYTES) {
            let turn = Duration::from_secs_f64(TURN_BYTES as f64 / bytes_per_second as f64);
            for _ in 0..bytes / TURN_BYTES {
                sleep(turn).await;
                self.state.lock().intakes.entry(to.clone()).or_default().time += turn;
            }
        }
        self.cross_link(from, 0, bytes).await;
        self.cross_sites(from, to, bytes).await;
        self.cross_link(to, 1, bytes).await;
        let weather = self.state.lock().weather;
        sleep(Duration::from_millis(1) + self.dice.up_to(weather.jitter)).await;
        let fits = bytes <= PACKET_BYTES || !self.state.lock().narrow.contains(&(from.clone(), to.clone()));
        fits && self.is_open(from, to) && !self.dice.chance(weather.loss)
    }
}

pub(crate) async fn wait(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}

/// A request on its way. It belongs to no process, so it may outlive its caller.
#[derive(Clone)]
struct Flight {
    caller: Process,
    to: Endpoint,
    method: &'static str,
    request: Payload,
}

impl Flight {
    /// `None` if the request or its reply was lost. The handler is dropped if `cancelled` comes first.
    async fn fly(self, cancelled: impl Future<Output = ()> + Send + 'static) -> Option<Result<Payload>> {
        let Self { caller, to, method, request } = self;
        let net = caller.world().net();
        if net.state.lock().failing_methods.contains(method) {
            return Some(Err(error!(Unavailable, "{} doesn't answer {method}", to.address)));
        }
        let is_barred =
            method.starts_with("ledger.") && net.state.lock().without_ledger.contains(caller.name());
        let is_closed = *caller.name() != to.address && net.state.lock().closed_ports.contains(&to.address);
        if is_barred || is_closed || !net.carry(caller.name(), &to.address, request.size()).await {
            return None;
        }
        let peer = net.process(&to.address);
        let peer = peer.filter(|peer| to.node.is_none_or(|node| peer.principal() == Principal::Node(node)));
        let (send, served) = oneshot::channel();
        match peer.clone().and_then(|peer| Some((peer.handler()?, peer))) {
            None => drop(send),
            Some((handler, peer)) => {
                let (principal, server) = (caller.principal(), peer.clone());
                peer.spawn(Box::pin(async move {
                    let reply = tokio::select! {
                        biased;
                        reply = handler.handle(principal, method, request) => reply,
                        () = cancelled => return,
                    };
                    if !server.is_crashed() {
                        let _ = send.send(reply.and_then(within_limit));
                    }
                }));
            }
        }
        let reply = served.await.unwrap_or_else(|_| match peer.is_some_and(|peer| peer.has_lost_power()) {
            true => Err(error!(Unavailable, "{} is down", to.address)),
            false => Err(error!(NotRunning, "{} is down", to.address)),
        });
        let bytes = reply.as_ref().map_or(0, Payload::size);
        net.carry(&to.address, caller.name(), bytes).await.then_some(reply)
    }
}

fn within_limit(payload: Payload) -> Result<Payload> {
    let len = payload.head.len() + payload.bulk.len();
    ensure!(len <= Payload::MAX_BYTES, Invalid, "a message of {len} bytes is too large to send");
    Ok(payload)
}

pub(crate) async fn call(
    caller: Process,
    to: Endpoint,
    method: &'static str,
    request: Payload,
) -> Result<Payload> {
    ensure!(!caller.is_crashed(), Unavailable, "{} has crashed", caller.name());
    let (world, net, address) = (caller.world(), caller.world().net(), to.address.clone());
    world.record((caller.name(), &address, method, &request.head[..], request.bulk.len()));
    let flight = Flight { caller: caller.clone(), to, method, request: within_limit(request)? };
    let weather = {
        let mut state = net.state.lock();
        *state.calls.entry(method).or_default() += 1;
        let own = state.calls_by.entry(caller.name().clone()).or_default();
        *own.entry((address.clone(), method)).or_default() += 1;
        state.weather
    };
    if net.dice.chance(weather.duplication) {
        let (stray, delay) = (flight.clone(), net.dice.up_to(weather.stray_delay));
        tokio::spawn(async move {
            wait(delay).await;
            stray.fly(pending()).await
        });
    }
    // The news that the caller has gone may or may not reach the server.
    let (_waiting, abandoned) = oneshot::channel::<()>();
    let news_arrives = net.dice.chance(0.5);
    let flight = tokio::spawn(
        flight.fly(async move { if news_arrives { drop(abandoned.await) } else { pending().await } }),
    );
    let silence = async {
        let mut missed = 0;
        while missed < MISSED_PROBES + net.state.lock().extra_probes {
            sleep(PROBE_INTERVAL).await;
            missed = if net.answers_probe(caller.name(), &address) { 0 } else { missed + 1 };
        }
    };
    let answer = async {
        let reply = flight.await.ok().flatten();
        if reply.is_none() {
            sleep(PROBE_INTERVAL * MISSED_PROBES).await;
        }
        reply
    };
    let reply = tokio::select! {
        biased;
        reply = answer => reply,
        () = silence => None,
    };
    let reply = reply.unwrap_or_else(|| Err(error!(Unavailable, "{address} doesn't answer")));
    tracing::trace!(error = ?reply.as_ref().err(), "called {method} on {address}");
    reply
}
