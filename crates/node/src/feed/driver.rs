//! Feeds the machine, and does what it says.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use ogv_core::{NodeId, Position, Result};
use ogv_net::Connection;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::feed::feeds::{Feeds, Handed};
use crate::feed::machine::{Glimpse, Input, Latest, LinkId, Machine, Output, Wait};
use crate::feed::message::Entrant;
use crate::feed::routes::Routes;
use crate::feed::tuning::{FRESH, REVIEW, TIMER_SLACK};
use crate::feed::wire::{Event, Wire};

/// One link gets no more of the driver's turn, so that the others are heard too.
const MESSAGES_AT_ONCE: usize = 8;

/// What the rest of the node asks of the driver. Each caller waits for its answer, which bounds the queue.
pub enum Request {
    Input(Input),
    /// The sender is dropped when the link ends.
    Accept(NodeId, Connection, oneshot::Sender<()>),
    Look(Look),
    Glance(Position, oneshot::Sender<Glimpse>),
    /// With when its checks began.
    Write(Entrant, Instant, oneshot::Sender<Result<Position>>),
}

/// A caller that waits for all that was acknowledged `before`.
pub struct Look {
    pub before: Instant,
    pub began: Instant,
    pub wait: Wait,
    pub answer: oneshot::Sender<Latest>,
}

pub struct Driver {
    feeds: Arc<Feeds>,
    requests: mpsc::UnboundedReceiver<Request>,
    handed: mpsc::UnboundedSender<Handed>,
    wires: BTreeMap<LinkId, (Wire, Option<oneshot::Sender<()>>)>,
    looks: VecDeque<Look>,
    glances: BTreeMap<u64, oneshot::Sender<Glimpse>>,
    writes: BTreeMap<u64, oneshot::Sender<Result<Position>>>,
    /// The last number given to a write, a glance or to an accepted link. It is odd.
    serial: u64,
    reviewed_at: Instant,
    /// What the routes were made from: the layout's version, and the regions in order of distance.
    routed_by: (u64, Vec<NodeId>),
    inputs: Vec<Input>,
}

impl Driver {
    pub fn new(
        feeds: Arc<Feeds>,
        requests: mpsc::UnboundedReceiver<Request>,
        handed: mpsc::UnboundedSender<Handed>,
    ) -> Self {
        let (wires, looks, glances, writes, routed_by, inputs) = Default::default();
        let reviewed_at = Instant::now();
        Self {
            feeds,
            requests,
            handed,
            wires,
            looks,
            glances,
            writes,
            serial: 1,
            reviewed_at,
            routed_by,
            inputs,
        }
    }

    pub async fn run(mut self) {
        let mut timer = pin!(sleep_until(Instant::now()));
        loop {
            poll_fn(|cx| {
                self.gather(cx);
                if self.inputs.is_empty() { timer.as_mut().poll(cx) } else { Poll::Ready(()) }
            })
            .await;
            let wake_at = self.step();
            if timer.is_elapsed() || timer.deadline() != wake_at {
                timer.as_mut().reset(wake_at.max(Instant::now() + TIMER_SLACK / 8));
            }
        }
    }

    /// Writes what waits to be sent, and takes in all that has come.
    fn gather(&mut self, cx: &mut Context) {
        while let Poll::Ready(Some(request)) = self.requests.poll_recv(cx) {
            self.take(request);
        }
        self.wires.retain(|&id, (wire, _)| {
            for _ in 0..MESSAGES_AT_ONCE {
                match wire.poll(cx) {
                    Poll::Pending => break,
                    Poll::Ready(Event::Heard(message)) => self.inputs.push(Input::Heard(id, message)),
                    Poll::Ready(Event::Flushed) => self.inputs.push(Input::Flushed(id)),
                    Poll::Ready(Event::Closed) => {
                        self.inputs.push(Input::Closed(id));
                        return false;
                    }
                }
            }
            true
        });
    }

    fn take(&mut self, request: Request) {
        self.serial += 2;
        match request {
            Request::Input(input) => self.inputs.push(input),
            Request::Accept(node, connection, open) => {
                self.wires
                    .insert(self.serial, (Wire::accepted(&self.feeds.peers, node, connection), Some(open)));
                self.inputs.push(Input::Accepted(self.serial, node));
            }
            Request::Look(look) => {
                self.inputs.push(Input::Wanted(look.before));
                self.looks.push_back(look);
            }
            Request::Glance(pack, answer) => {
                self.glances.insert(self.serial, answer);
                self.inputs.push(Input::Glance(self.serial, pack));
            }
            Request::Write(entrant, checked, outcome) => {
                self.writes.insert(self.serial, outcome);
                self.inputs.push(Input::Write(self.serial, entrant, checked));
            }
        }
    }

    /// Gives the time of the next step.
    fn step(&mut self) -> Instant {
        let (feeds, now) = (self.feeds.clone(), Instant::now());
        let is_review = self.reviewed_at + REVIEW / 2 <= now;
        if is_review || feeds.peers.topology().layout().version != self.routed_by.0 {
            self.reviewed_at = now;
            self.review_routes();
        }
        let mut machine = feeds.machine.lock();
        let outputs = machine.step(now, feeds.pace.get(), self.inputs.drain(..));
        let answered = self.answer_looks(&machine, is_review);
        self.keep_news(&machine, now);
        let wake_at = machine.wake_at();
        drop(machine);
        outputs.into_iter().for_each(|output| self.perform(output));
        answered.into_iter().for_each(|(look, latest)| _ = look.answer.send(latest));
        wake_at
    }

    fn review_routes(&mut self) {
        let (peers, topology) = (&self.feeds.peers, self.feeds.peers.topology());
        let routed_by = (topology.layout().version, peers.by_distance(&topology.envoys));
        if routed_by != self.routed_by {
            let routes = Routes::new(topology.layout(), peers.me, |nodes| peers.by_distance(nodes));
            self.inputs.insert(0, Input::Routes(routes));
            self.routed_by = routed_by;
            topology.layout().losses().for_each(|first| self.feeds.losses.make_void(first));
            self.feeds.news.lock().clear();
            for view in self.feeds.followed.lock().iter().filter_map(Weak::upgrade) {
                view.drop_void(&self.feeds.losses);
                view.missed.notify_waiters();
            }
        }
    }

    /// Callers came in order, so those that can be answered in full are at the front. The rest are looked at now and then.
    fn answer_looks(&mut self, machine: &Machine, looks_at_all: bool) -> Vec<(Look, Latest)> {
        let is_due = |look: &Look| machine.is_answer_due(look.before, look.began, look.wait);
        let mut due = Vec::from_iter(std::iter::from_fn(|| self.looks.pop_front_if(|look| is_due(look))));
        if looks_at_all
            || self.looks.front().is_some_and(|first| first.wait == Wait::ForRivals)
                && self.looks.iter().any(is_due)
        {
            let (now, later): (VecDeque<_>, _) = self.looks.drain(..).partition(is_due);
            due.extend(now);
            self.looks = later;
        }
        let mut complete = None::<Latest>;
        let answer = |look: Look| {
            let shared = complete.clone().filter(|_| machine.as_of(look.wait) >= Some(look.before));
            let latest = shared.unwrap_or_else(|| machine.latest(look.before, look.wait));
            if latest.is_complete && complete.is_none() {
                complete = Some(latest.clone());
            }
            (look, latest)
        };
        due.into_iter().map(answer).collect()
    }

    fn keep_news(&self, machine: &Machine, now: Instant) {
        let Some(as_of) = machine.as_of(Wait::Briefly) else { return };
        self.feeds.store.note_current();
        let mut news = self.feeds.news.lock();
        if news.back().is_none_or(|(last, _)| *last + REVIEW / 2 <= as_of) {
            news.retain(|(at, _)| now < *at + FRESH);
            news.push_back((
                as_of,
                Arc::new(self.feeds.losses.without_void(machine.latest(as_of, Wait::Briefly).cut)),
            ));
        }
    }

    fn perform(&mut self, output: Output) {
        let peers = &self.feeds.peers;
        match output {
            Output::Dial(id, node) => _ = self.wires.insert(id, (Wire::dial(peers, node), None)),
            Output::Send(id, message) => {
                if let Some((wire, _)) = self.wires.get_mut(&id) {
                    peers.sent_bytes.add(wire.send(&message));
                    self.feeds.vitals.feed_messages.add(1);
                }
            }
            Output::Close(id) => _ = self.wires.remove(&id),
            Output::Deliver(view, batch) => {
                let found =
                    self.feeds.followed.lock().iter().filter_map(Weak::upgrade).find(|it| it.id == view);
                if let Some(view) = found {
                    self.feeds.vitals.relayed_slices.add(batch.parcels.len());
                    view.take(batch, false, &self.feeds.losses);
                }
            }
            Output::HurryStore => self.feeds.hurry_store(),
            Output::ReadStore => self.feeds.store_hurried.notify_one(),
            Output::Glanced(number, found) => {
                _ = self.glances.remove(&number).zip(found).map(|(answer, found)| answer.send(found))
            }
            // What a link has seen only grows, so it starts again without the packs that are given up.
            Output::Seal(link, _, entrants) if self.feeds.losses.void_in(&entrants[0].1.seen).is_some() => {
                self.wires.remove(&link);
                self.inputs.push(Input::Closed(link));
            }
            Output::Seal(link, due, entrants) => _ = self.handed.send((link, due, entrants)),
            Output::Written(number, outcome) => _ = self.writes.remove(&number).map(|it| it.send(outcome)),
            Output::Suspects(nodes) => peers.set_suspects(nodes),
            Output::LayoutDiffers(node, version) => ogv_store::Peers::layout_differs(&**peers, node, version),
        }
    }
}
