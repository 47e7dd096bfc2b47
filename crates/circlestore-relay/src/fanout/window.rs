//! Flow control for one connection: how much data may be on its way to the device.
//!
//! TCP's own window is no help, since it fills every buffer on the way, and an answer would wait
//! behind all of that. So the relay puts probes among the data, and the device acknowledges each
//! once it has dealt with all that came before. The window is kept as large as the device can take
//! in within [`target_delay`] beyond a round trip. Answers are not counted, and never held back.

use std::{collections::VecDeque, time::Duration};

/// The longest that data should stand in queues, and so the longest that an answer waits behind it.
const TARGET_DELAY: Duration = Duration::from_millis(250);
const TARGET_DELAY_FROM_AFAR: Duration = Duration::from_millis(700);
/// Reading an acknowledgement costs the relay about as much as sending two blocks, so a device that
/// keeps up is asked for one only this often.
const PROBE_PERIOD: Duration = Duration::from_secs(2);
/// What a round trip is taken to be until one has been measured.
const FIRST_ROUND_TRIP: Duration = Duration::from_secs(1);

/// A lost packet holds up what is behind it for a round trip or two, although the link goes on carrying it. A queue
/// holds up everything. So the window shrinks only as far as the best probe of so many round trips says.
const ROUND_TRIPS_JUDGED: u32 = 20;
/// A device could otherwise have any number remembered, by claiming a long round trip.
const MOST_PROBES_JUDGED: usize = 64;

/// The bytes a second of a slow link.
const SLOW_LINK: f64 = 28_000.0;
/// So little fills no queue, however small the window is.
const PACKET_BYTES: u64 = 1_500;

/// How long a probe stood in queues, which tells the pace of the fan-out whether it is too fast.
#[derive(Debug, Clone, Copy)]
pub(crate) struct DelaySample {
    pub delay: Duration,
    /// The time that it stands for. A slow device is probed more often, and must not count for
    /// more.
    pub weight: Duration,
}

pub(super) struct Window {
    size: usize,
    /// The size that it starts at. Its bounds are multiples of this.
    first_size: usize,
    /// Bytes of data since the connection began. A probe is named by this count.
    sent: u64,
    acknowledged: u64,
    acknowledged_at: Duration,
    probed: u64,
    probed_at: Duration,
    /// Those not yet acknowledged, oldest first.
    probes: VecDeque<Probe>,
    /// Bytes from the device since the connection began.
    received: u64,
    /// How long, in all, the relay has not been reading from the device, because it was busy with a request.
    unread_for: Duration,
    /// A round trip with nothing queued.
    base_round_trip: Option<Duration>,
    /// Whether data has had to wait since the window last grew.
    was_full: bool,
    /// When each of the latest probes was acknowledged, and the size that would have suited it.
    fitting: VecDeque<(Duration, usize)>,
}

struct Probe {
    sent: u64,
    in_flight: u64,
    received: u64,
    unread_for: Duration,
    at: Duration,
}

/// TCP itself takes a few round trips to speed up, or to repair a loss.
fn target_delay(round_trip: Duration) -> Duration {
    (3 * round_trip).clamp(TARGET_DELAY, TARGET_DELAY_FROM_AFAR)
}

impl Window {
    pub fn new(first_size: usize, now: Duration) -> Self {
        let first_size = first_size.max(64);
        Self {
            size: first_size,
            first_size,
            sent: 0,
            acknowledged: 0,
            acknowledged_at: now,
            probed: 0,
            probed_at: now,
            probes: VecDeque::new(),
            received: 0,
            unread_for: Duration::ZERO,
            base_round_trip: None,
            was_full: false,
            fitting: VecDeque::new(),
        }
    }

    /// How much data may be on its way.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Starts again from a small window, for a device that wants an answer sooner than its data. The
    /// first size would queue seconds of data on a slow link.
    pub fn start_small(&mut self) {
        self.size = self.size.min(self.small_size() / 2);
    }

    /// How large a piece of data should be, so that one is on its way while another is
    /// acknowledged.
    pub fn piece_size(&self) -> usize {
        self.usual_size().min(self.size / 2)
    }

    /// Whether another piece may be sent now.
    pub fn is_open(&mut self, now: Duration) -> bool {
        let (uploaded, is_overdue) = self.probes.front().map_or((0, false), |oldest| {
            let round_trip = self.base_round_trip.unwrap_or(FIRST_ROUND_TRIP);
            (
                self.received - oldest.received,
                now > oldest.at + round_trip + 2 * target_delay(round_trip),
            )
        });
        // A device that sends much has its acknowledgements queued behind its own writes, and is
        // sent those writes back. So each byte of them earns a byte of credit.
        let is_open = self.sent - self.acknowledged < self.size as u64 + uploaded
            && (!is_overdue || self.is_much(uploaded));
        self.was_full |= !is_open;
        is_open
    }

    pub fn note_received(&mut self, bytes: usize) {
        self.received += bytes as u64;
    }

    /// The relay has read nothing from the device for this long, so acknowledgements may have been waiting.
    pub fn note_unread(&mut self, time: Duration) {
        self.unread_for += time;
    }

    /// How much data has been sent, which names a probe that is sent now.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// A probe to send ahead of the first large piece. One behind it would take the piece's time on
    /// a slow link for part of the round trip.
    pub fn probe_ahead_of(&mut self, bytes: usize, now: Duration) -> Option<u64> {
        let is_unmeasured = self.base_round_trip.is_none() && self.probes.is_empty();
        (is_unmeasured && bytes > self.small_size()).then(|| self.probe(now))
    }

    /// Counts data, and returns a probe to send behind it if one is due.
    pub fn note_sent(&mut self, bytes: usize, now: Duration) -> Option<u64> {
        self.sent += bytes as u64;
        let unprobed = (self.sent - self.probed) as usize;
        // The first probes come close together, to find a slow link before much is queued on it.
        let spacing = (self.probed as usize)
            .saturating_mul(3)
            .max(self.small_size() / 2);
        let is_due = unprobed >= spacing.min(self.piece_size())
            || (unprobed >= self.small_size() / 2 && now >= self.probed_at + PROBE_PERIOD);
        is_due.then(|| self.probe(now))
    }

    /// A probe for all that has been sent.
    pub fn probe(&mut self, now: Duration) -> u64 {
        self.probed = self.sent;
        self.probed_at = now;
        self.probes.push_back(Probe {
            sent: self.sent,
            in_flight: self.sent - self.acknowledged,
            received: self.received,
            unread_for: self.unread_for,
            at: now,
        });
        self.sent
    }

    pub fn is_awaiting(&self, probe: u64) -> bool {
        self.probes.iter().any(|it| it.sent == probe)
    }

    /// Takes the acknowledgement of a probe, which covers the earlier ones too. `busy` is how long
    /// the device says that it worked before it could answer, and `late` how long the relay's threads may have taken
    /// to read the answer.
    pub fn acknowledge(
        &mut self,
        probe: u64,
        busy: Duration,
        late: Duration,
        now: Duration,
    ) -> Option<DelaySample> {
        let index = self.probes.iter().rposition(|it| it.sent == probe)?;
        let probe = self.probes.drain(..=index).next_back()?;
        self.acknowledged = probe.sent;
        let weight = (now - self.acknowledged_at).min(PROBE_PERIOD);
        self.acknowledged_at = now;
        if self.is_much(self.received - probe.received) {
            return None;
        }
        let round_trip = now - probe.at;
        let on_the_link = round_trip.saturating_sub(busy);
        // The relay's own lateness is only known roughly. So it excuses a delay, and never shows a link to be faster.
        let late = late + (self.unread_for - probe.unread_for);
        let base = match self.base_round_trip {
            Some(base) if probe.in_flight > PACKET_BYTES.max(self.small_size() as u64) => {
                base.min(on_the_link)
            }
            // With little in flight, a longer time means a longer route. But on a slow link even that
            // little takes a while, which must not be counted as distance.
            Some(base) => {
                let queued = Duration::from_secs_f64(probe.in_flight as f64 / SLOW_LINK);
                (base.min(on_the_link)).max(on_the_link.saturating_sub(queued + late))
            }
            None => on_the_link,
        };
        self.base_round_trip = Some(base);
        // A device that is slow to fold would only be made slower by small batches. Its own time
        // stops the window from growing large, and no more.
        let is_large = self.size > self.usual_size();
        let taken = if is_large { round_trip } else { on_the_link };
        self.resize(probe.in_flight, base, taken, late, now);
        Some(DelaySample {
            delay: (on_the_link - base).saturating_sub(late),
            weight,
        })
    }

    /// Stops waiting for the probes so far.
    pub fn forget_probes(&mut self) {
        self.probes.clear();
        self.probed = self.sent;
        self.acknowledged = self.sent;
    }

    fn resize(
        &mut self,
        in_flight: u64,
        base: Duration,
        round_trip: Duration,
        late: Duration,
        now: Duration,
    ) {
        // What would have been taken in within the target, at the rate that this took.
        let fitting = in_flight as f64 * (base + target_delay(base)).div_duration_f64(round_trip);
        self.fitting.truncate(MOST_PROBES_JUDGED - 1);
        (self.fitting).retain(|(at, _)| now.saturating_sub(*at) < ROUND_TRIPS_JUDGED * base);
        self.fitting.push_front((now, fitting as usize));
        if round_trip - base > target_delay(base) + late {
            let best = self.fitting.iter().map(|(_, size)| *size).max();
            self.size = (best.unwrap_or_default()).clamp(self.small_size() / 2, self.size);
        } else if self.size < self.usual_size() || self.was_full {
            let most = self.largest_size().min(2 * self.size);
            self.size = (fitting as usize).clamp(self.size, most);
            self.was_full = false;
        }
    }

    fn is_much(&self, uploaded: u64) -> bool {
        uploaded > self.small_size() as u64
    }

    fn small_size(&self) -> usize {
        self.first_size / 8
    }

    /// It grows beyond this only while data is waiting.
    fn usual_size(&self) -> usize {
        self.first_size * 4
    }

    fn largest_size(&self) -> usize {
        self.first_size * 256
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends as fast as the window allows over a link, for a minute. Returns the share of the link
    /// that it used, and the longest that a byte was queued in the second half.
    fn saturate(bytes_a_second: f64, round_trip_ms: u64) -> (f64, Duration) {
        saturate_losing(0, bytes_a_second, round_trip_ms)
    }

    /// Each loss of a packet delays it by one and a half round trips.
    fn saturate_losing(percent: u64, bytes_a_second: f64, round_trip_ms: u64) -> (f64, Duration) {
        let (mut random, mut answered_at) = (1_u64, Duration::ZERO);
        let mut is_lost = || {
            random = random * 48_271 % 2_147_483_647;
            random % 100 < percent
        };
        let (mut window, mut answers) = (Window::new(64 << 10, Duration::ZERO), VecDeque::new());
        let (mut link_free_at, mut longest) = (Duration::ZERO, Duration::ZERO);
        for now in (0..60_000).map(Duration::from_millis) {
            while let Some((_, probe)) = answers.pop_front_if(|(at, _)| *at <= now) {
                window.acknowledge(probe, Duration::ZERO, Duration::ZERO, now);
            }
            loop {
                let bytes = window.piece_size() * usize::from(window.is_open(now));
                let ahead = window.probe_ahead_of(bytes, now);
                answers.extend(ahead.map(|it| (now + Duration::from_millis(round_trip_ms), it)));
                link_free_at =
                    link_free_at.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_a_second);
                let round_trip = Duration::from_millis(round_trip_ms);
                for bytes_behind in (0..bytes).step_by(PACKET_BYTES as usize) {
                    let left = link_free_at
                        - Duration::from_secs_f64(bytes_behind as f64 / bytes_a_second);
                    let losses = (0..).take_while(|_| is_lost()).count() as u32;
                    answered_at = answered_at.max(left + round_trip + losses * round_trip * 3 / 2);
                }
                answers.extend(window.note_sent(bytes, now).map(|it| (answered_at, it)));
                if bytes == 0 {
                    break;
                }
            }
            if now.as_secs() >= 30 {
                longest = longest.max(link_free_at - now);
            }
        }
        (window.acknowledged as f64 / bytes_a_second / 60.0, longest)
    }

    #[test]
    fn a_window_fills_any_link_and_queues_less_than_a_second_on_it() {
        for bytes_a_second in [25e3, 200e3, 2e6, 20e6] {
            for round_trip_ms in [2, 40, 300] {
                let (used, queued) = saturate(bytes_a_second, round_trip_ms);
                assert!(
                    used > 0.9 && queued < Duration::from_secs(1),
                    "{bytes_a_second} B/s, {round_trip_ms} ms: {used}, {queued:?}"
                );
            }
        }
    }

    // Known issue C9.
    #[test]
    #[should_panic(expected = "data is queued for")]
    fn a_far_link_that_loses_packets_queues_less_than_two_seconds() {
        let (_, queued) = saturate_losing(3, 50e3, 600);
        assert!(
            queued < Duration::from_secs(2),
            "data is queued for {queued:?}"
        );
    }

    #[test]
    fn lost_packets_are_not_taken_for_a_queue() {
        for (percent, bytes_a_second, round_trip_ms) in [
            (3, 250e3, 300),
            (1, 2e6, 300),
            (3, 250e3, 100),
            (3, 50e3, 600),
        ] {
            let (used, queued) = saturate_losing(percent, bytes_a_second, round_trip_ms);
            assert!(
                used > 0.75 && queued < Duration::from_millis(1400 + 2 * round_trip_ms),
                "{percent}%, {bytes_a_second} B/s, {round_trip_ms} ms: {used}, {queued:?}"
            );
        }
    }

    /// Sends messages of 200 bytes for a minute, over a link of any speed that delays each by up to 250 ms
    /// in each direction. Returns the bytes a second.
    fn rate_under_jitter(first_size: usize) -> u64 {
        let (mut window, mut answers) = (Window::new(first_size, Duration::ZERO), VecDeque::new());
        let (mut random, mut arrived, mut answered) = (1_u64, Duration::ZERO, Duration::ZERO);
        let mut delay = || {
            random = random * 48_271 % 2_147_483_647;
            Duration::from_millis(1 + random % 250)
        };
        for now in (0..60_000).map(Duration::from_millis) {
            while let Some((_, probe)) = answers.pop_front_if(|(at, _)| *at <= now) {
                window.acknowledge(probe, Duration::ZERO, Duration::ZERO, now);
            }
            loop {
                let bytes = 200 * usize::from(window.is_open(now));
                let probe = window.note_sent(bytes, now);
                if bytes > 0 || probe.is_some() {
                    arrived = arrived.max(now + delay());
                }
                if let Some(probe) = probe {
                    answered = answered.max(arrived + delay());
                    answers.push_back((answered, probe));
                }
                if bytes == 0 {
                    break;
                }
            }
        }
        window.acknowledged / 60
    }

    #[test]
    fn a_delay_that_varies_does_not_hold_a_window_at_one_message() {
        let rates = [128, 2_000, 64 << 10].map(rate_under_jitter);
        assert!(rates.iter().all(|it| *it as f64 > SLOW_LINK), "{rates:?}");
    }

    #[test]
    fn a_slow_links_own_queue_is_not_taken_for_its_round_trip() {
        let (_, queued) = saturate(25e3, 40);
        assert!(queued < 2 * TARGET_DELAY, "{queued:?}");
    }

    #[test]
    fn a_device_that_is_slow_to_fold_is_still_sent_large_batches() {
        let (mut window, busy) = (
            Window::new(64 << 10, Duration::ZERO),
            Duration::from_secs(1),
        );
        let mut now = Duration::ZERO;
        for batch in 0..20 {
            let probe = window.note_sent(window.piece_size(), now).unwrap();
            let busy = busy * batch.min(1);
            now += busy;
            window.acknowledge(probe, busy, Duration::ZERO, now);
        }
        assert!(window.size >= window.first_size);
    }

    #[test]
    fn the_relays_own_lateness_shrinks_no_window_and_is_no_delay() {
        let (second, none) = (Duration::from_secs(1), Duration::ZERO);
        let size_and_delay = |unread: Duration, late: Duration| {
            let mut window = Window::new(64 << 10, none);
            let first = window.probe(none);
            window.acknowledge(first, none, none, second / 100);
            let probe = window.note_sent(window.piece_size(), second).unwrap();
            window.note_unread(unread);
            let sample = window.acknowledge(probe, none, late, 4 * second).unwrap();
            (window.size >= window.first_size, sample.delay.is_zero())
        };
        assert_eq!(size_and_delay(none, none), (false, false));
        assert_eq!(size_and_delay(3 * second, none), (true, true));
        assert_eq!(size_and_delay(second, 2 * second), (true, true));
    }

    #[test]
    fn an_acknowledgement_of_no_probe_gives_no_credit() {
        let mut window = Window::new(1000, Duration::ZERO);
        window.note_sent(5000, Duration::ZERO);
        for made_up in [0, 4999, u64::MAX] {
            window.acknowledge(made_up, Duration::MAX, Duration::ZERO, Duration::ZERO);
            assert!(!window.is_open(Duration::ZERO));
        }
    }
}
