//! The real scheduler on one simulated thread, where a turn's work only moves the clock.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::atomic::{AtomicBool, Ordering},
    task::{Context, Poll, Wake, Waker},
};

use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, LocalBoxFuture},
    stream::FuturesUnordered,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const CLASSES: [Class; 6] = [
    Class::Saving,
    Class::Live,
    Class::Greeting,
    Class::Handshake,
    Class::Queued,
    Class::CatchingUp,
];
const PAGE: usize = 128 << 10;
const MS: Duration = Duration::from_millis(1);

#[derive(Default)]
struct World {
    now: Duration,
    timers: BTreeMap<Duration, Vec<Waker>>,
    spawned: Vec<BoxFuture<'static, ()>>,
}

#[derive(Clone, Default)]
struct OneThread(Arc<Mutex<World>>);

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Host for OneThread {
    fn now(&self) -> Duration {
        self.0.lock().now
    }

    fn unix_ms(&self) -> u64 {
        0
    }

    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        let world = self.0.clone();
        Box::pin(poll_fn(move |cx| {
            let mut world = world.lock();
            if world.now >= deadline {
                return Poll::Ready(());
            }
            let wakers = world.timers.entry(deadline).or_default();
            wakers.push(cx.waker().clone());
            Poll::Pending
        }))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.lock().spawned.push(task);
    }

    fn nonce(&self) -> [u8; 16] {
        [0; 16]
    }
}

impl OneThread {
    fn with_scheduler() -> (Self, Arc<Scheduler>) {
        let (thread, metrics) = (Self::default(), Metrics::new(false));
        let scheduler = Scheduler::start(Arc::new(thread.clone()), &Limits::default(), &metrics);
        (thread, scheduler)
    }

    fn work(&self, time: Duration) {
        let world = &mut *self.0.lock();
        world.now += time;
        while let Some(timer) = world.timers.first_entry()
            && *timer.key() <= world.now
        {
            timer.remove().into_iter().for_each(Waker::wake);
        }
    }

    async fn sleep(&self, time: Duration) {
        self.sleep_until(self.now() + time).await;
    }

    /// Runs tasks in the order in which they become ready, as Tokio does.
    fn run(&self, tasks: Vec<LocalBoxFuture<'_, ()>>, end: Duration) {
        let mut tasks = FuturesUnordered::from_iter(tasks);
        let spawned = std::mem::take(&mut self.0.lock().spawned);
        tasks.extend(spawned.into_iter().map(|it| it.boxed_local()));
        let woken = Arc::new(Woken::default());
        let waker = Waker::from(woken.clone());
        while self.now() < end {
            let polled = tasks.poll_next_unpin(&mut Context::from_waker(&waker));
            if polled.is_pending() && !woken.0.swap(false, Ordering::Relaxed) {
                let next = self.0.lock().timers.keys().next().copied();
                self.work(next.unwrap_or(end) - self.now());
            }
        }
    }
}

#[derive(Default)]
struct Outcome {
    worked: [Cell<Duration>; 6],
    longest_wait: [Cell<Duration>; 6],
    /// How late work that takes no turn has been.
    latest_receipt: Cell<Duration>,
}

/// Each connection wants a turn, and then waits for its device. One in seven has a slow link, and every live device
/// reports a delay.
fn serve(seed: u64, connections: [usize; 6], length: Duration) -> Outcome {
    let (thread, scheduler) = &OneThread::with_scheduler();
    let (outcome, mut seeds) = (Outcome::default(), StdRng::seed_from_u64(seed));
    let connection = async |class: Class, mut rng: StdRng| {
        let (index, is_slow) = (class as usize, rng.random_ratio(1, 7));
        thread.sleep(MS * rng.random_range(0..100)).await;
        let claim = Claim::new(class, thread.now());
        loop {
            let asked_at = thread.now();
            scheduler.turn(claim).await;
            outcome.longest_wait[index].update(|it| it.max(thread.now() - asked_at));
            let time = MS * rng.random_range(20..80) * class.cost() as u32 / 1000;
            thread.work(time);
            outcome.worked[index].update(|it| it + time);
            let flight = (class == Class::CatchingUp).then(|| scheduler.note_sent(PAGE));
            let round_trip = if is_slow { 2_000 } else { 60 };
            thread.sleep(MS * rng.random_range(1..round_trip)).await;
            scheduler.note_arrived(Vec::from_iter(flight));
            if class == Class::Live {
                scheduler.note_delay(1000 * MS, 1000 * MS);
            }
        }
    };
    let receipts = async {
        loop {
            let due = thread.now() + MS;
            thread.sleep_until(due).await;
            (outcome.latest_receipt).update(|it| it.max(thread.now() - due));
        }
    };
    let mut tasks = vec![receipts.boxed_local()];
    for (class, count) in CLASSES.into_iter().zip(connections) {
        let rngs = (0..count).map(|_| StdRng::seed_from_u64(seeds.random()));
        tasks.extend(rngs.map(|rng| connection(class, rng).boxed_local()));
    }
    thread.run(tasks, length);
    outcome
}

#[test]
fn output_does_not_fall_as_load_rises_and_every_class_makes_progress() {
    let length = 3_000 * MS;
    for seed in 0..4 {
        let mut most = Duration::ZERO;
        for each in [5, 20, 100, 1_000, 5_000] {
            let outcome = serve(seed, [each; 6], length);
            let worked = outcome.worked.map(Cell::into_inner);
            let all = worked.iter().sum::<Duration>();
            let case = format!("seed {seed}, {each} of each: {worked:?}");
            assert!(all >= most.mul_f64(0.99), "{case}");
            assert!(worked.iter().all(|it| *it > all / 50), "{case}");
            assert!(outcome.latest_receipt.get() < 8 * MS, "{case}");
            most = most.max(all);
        }
        assert!(most > length.mul_f64(0.99), "the thread was left idle");
    }
}

#[test]
fn live_sessions_wait_no_longer_for_thousands_that_return_than_for_dozens() {
    for seed in 0..4 {
        for returning in [50, 10_000] {
            let connections = [10, 100, returning, returning, returning, returning];
            let outcome = serve(seed, connections, 2_000 * MS);
            let waits = outcome.longest_wait.map(Cell::into_inner);
            assert!(
                waits[..2].iter().all(|it| *it < 25 * MS),
                "seed {seed}, {returning}: {waits:?}"
            );
        }
    }
}

#[test]
fn catching_up_goes_on_although_no_device_acknowledges_anything() {
    let ((thread, scheduler), sent) = (&OneThread::with_scheduler(), &Cell::new(0));
    let connection = |_| {
        async {
            (scheduler.turn(Claim::new(Class::CatchingUp, Duration::ZERO))).await;
            scheduler.note_sent(PAGE);
            sent.update(|it| it + 1);
        }
        .boxed_local()
    };
    thread.run((0..1_000).map(connection).collect(), 5_000 * MS);
    assert_eq!(sent.get(), 1_000);
}

/// Each backlog takes a turn for every position up to 10. Returns the turn in which each ends.
fn ends(backlogs: &[(bool, u64)]) -> Vec<usize> {
    let claim = |(holds_up_writes, cursor)| Claim {
        holds_up_writes,
        cursor: circlestore_protocol::Position(cursor),
        ..Claim::new(Class::CatchingUp, Duration::ZERO)
    };
    let (mut order, mut backlogs) = (Order::new(), backlogs.to_vec());
    for (who, backlog) in backlogs.iter().enumerate() {
        order.join(claim(*backlog), who);
    }
    let (mut ends, mut turn) = (vec![0; backlogs.len()], 0);
    while let Some((_, who)) = order.call(true) {
        turn += 1;
        ends[who] = turn;
        backlogs[who].1 += 1;
        if backlogs[who].1 < 10 {
            order.join(claim(backlogs[who]), who);
        }
    }
    ends
}

#[test]
fn equal_backlogs_end_one_after_another_and_the_last_no_later() {
    let mut ends = ends(&[(false, 0); 100]);
    ends.sort_unstable();
    assert!(ends[9] < 150 && ends[49] < 620, "{ends:?}");
    assert_eq!(ends[99], 1000);
}

#[test]
fn one_that_holds_up_writes_passes_shorter_ones() {
    let ends = ends(&[vec![(false, 5); 100], vec![(true, 0)]].concat());
    assert!(ends[100] <= 14, "{ends:?}");
}

#[test]
fn a_live_device_that_must_load_goes_before_all_that_have_returned() {
    let stayed = Claim {
        was_live: true,
        ..Claim::new(Class::CatchingUp, Duration::ZERO)
    };
    let returned = Claim {
        was_live: false,
        is_loading: true,
        holds_up_writes: true,
        ..stayed
    };
    let mut order = Order::new();
    order.join(returned, "returned");
    order.join(stayed, "stayed");
    assert_eq!(order.call(true), Some((Class::CatchingUp, "stayed")));
}

#[test]
fn the_lowest_rank_still_gets_its_turns() {
    let ends = ends(&[vec![(false, 9)], vec![(true, 0); 100]].concat());
    assert!(ends[0] <= 16, "{ends:?}");
}

#[test]
fn whoever_leaves_before_or_during_its_turn_holds_up_nobody() {
    let (_, scheduler) = OneThread::with_scheduler();
    let claim = Claim::new(Class::Greeting, Duration::ZERO);
    let mut all = Vec::from_iter((0..100).map(|_| Box::pin(scheduler.turn(claim))));
    assert!((all.iter_mut()).all(|it| it.as_mut().now_or_never().is_none()));
    let mut last = all.pop().unwrap();
    drop((all.split_off(50), all));
    assert!((0..2).any(|_| last.as_mut().now_or_never().is_some()));
    assert!(!scheduler.is_busy());
}

/// Sends backlogs for 20 s over a link that they share, with a round trip of 40 ms. Each step brings one sample, and
/// one in `slow_one_in` is from a device with a poor link of its own. Returns the share of the link
/// that was used, and the longest time that data stood in its queue, both over the last 15 s.
fn fill(link_bytes_per_second: f64, slow_one_in: u32) -> (f64, Duration) {
    let mut in_flight = InFlight::new(Limits::default().catch_up_window_bytes);
    let (mut answers, mut free_at) = (VecDeque::new(), Duration::ZERO);
    let (mut carried, mut longest) = (0.0, Duration::ZERO);
    for step in 0..4_000 {
        let now = 5 * MS * step;
        while let Some((_, flight)) = answers.pop_front_if(|(at, _)| *at <= now) {
            in_flight.end(flight);
            carried += if step >= 1_000 { PAGE as f64 } else { 0.0 };
        }
        while in_flight.has_room(now) {
            let time = Duration::from_secs_f64(PAGE as f64 / link_bytes_per_second);
            free_at = free_at.max(now) + time;
            answers.push_back((free_at + 40 * MS, in_flight.begin(PAGE, now)));
        }
        let delay = free_at.saturating_sub(now);
        let own_delay = 250 * MS * u32::from(step % slow_one_in == 0);
        in_flight.note_delay(delay + own_delay, 2_000 * MS, now);
        if step >= 1_000 {
            longest = longest.max(delay);
        }
    }
    (carried / (15.0 * link_bytes_per_second), longest)
}

#[test]
fn backlogs_use_most_of_a_shared_link_and_keep_its_queue_short() {
    for link in [40e6, 200e6, 1e9] {
        for slow_one_in in [1000, 7, 2] {
            let (used, longest) = fill(link, slow_one_in);
            assert!(used > 0.7, "{link}, {slow_one_in}: {used}");
            assert!(longest < 250 * MS, "{link}, {slow_one_in}: {longest:?}");
        }
    }
}
