//! The order in which a device tries relays: those that its app has named, and those that they have sent it to.
//!
//! Directions can cost time, and nothing else. Each round comes to every relay of the device's own list, and one that has
//! sent the device where it could not go is then asked to serve it anyway.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use circlestore_protocol::{
    StoreId,
    message::{Directions, Inquiry},
};
use serde::{Deserialize, Serialize};

/// A learned name may pass into other hands. So it comes ahead of the device's own relays only for so long after one of
/// those has given directions.
const VOUCHED_FOR_MS: u64 = 24 * 3_600_000;
/// The time of that is noted no more often, since it takes a write.
const VOUCHED_AGAIN_AFTER_MS: u64 = 3_600_000;
/// Having failed to follow directions, a device wastes no time on others for so long.
const STAYS_FOR_MS: u64 = 600_000;
/// Relays can disagree for a moment, and would send a device back and forth.
const MOST_REDIRECTS: u32 = 3;
const MOST_HOMES: usize = 3;
const MOST_OTHERS: usize = 5;
/// How long a relay may take over each step of the greeting, until some have failed.
pub(super) const GREETING: Duration = Duration::from_millis(1500);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A zone's 150,000 resting devices then return at 5,000 a second, which is a fraction of what its relays can greet.
const SPREAD_OFF_SCREEN: Duration = Duration::from_secs(30);

/// What a device remembers of a cluster from one sync to the next.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownRelays {
    /// The device's own list. All the rest is forgotten when that changes.
    own: BTreeSet<String>,
    homes: Vec<String>,
    others: Vec<String>,
    vouched_at_ms: u64,
    stayed_at_ms: Option<u64>,
}

/// One device's way round the relays. It has no clock, so times are passed in, as Unix milliseconds.
#[derive(Debug)]
pub struct Itinerary {
    store: StoreId,
    own: Vec<String>,
    known: KnownRelays,
    /// What is left of this round. The first is the one whose turn it is.
    stops: VecDeque<Stop>,
    /// Those that have failed in this round.
    failed: BTreeSet<String>,
    redirects: u32,
    rounds: u32,
    /// Attempts that have failed since a relay last worked.
    failures: u32,
}

#[derive(Debug)]
struct Stop {
    url: String,
    stays: bool,
}

/// Whether the clock has been set back counts as that a long time has passed.
fn is_within(since_ms: u64, period_ms: u64, now_ms: u64) -> bool {
    now_ms
        .checked_sub(since_ms)
        .is_some_and(|it| it < period_ms)
}

impl Itinerary {
    /// `own` is in the order in which to try them, and has at least one.
    pub fn new(store: StoreId, own: Vec<String>, known: KnownRelays, now_ms: u64) -> Self {
        let listed = BTreeSet::from_iter(own.iter().cloned());
        let known = match known.own == listed {
            true => known,
            false => KnownRelays {
                own: listed,
                ..KnownRelays::default()
            },
        };
        let mut itinerary = Self {
            store,
            own,
            known,
            stops: VecDeque::new(),
            failed: BTreeSet::new(),
            redirects: 0,
            rounds: 0,
            failures: 0,
        };
        itinerary.fill_round(now_ms);
        itinerary
    }

    /// The relay whose turn it is, as a greeting names it.
    pub fn relay(&self) -> &str {
        &self.stops[0].url
    }

    /// The URL to dial for it. It asks for directions only where those could be trusted.
    pub fn url(&self) -> String {
        let (Stop { url, stays }, store) = (&self.stops[0], self.store);
        match Directions::may_name(url) {
            true => Inquiry {
                store,
                stays: *stays,
            }
            .added_to(url),
            false => url.clone(),
        }
    }

    /// Whether the app has named that relay.
    pub fn is_own(&self) -> bool {
        self.known.own.contains(self.relay())
    }

    /// What to pass to [`Self::new`] next time, if there is anything.
    pub fn known(&self) -> Option<&KnownRelays> {
        (self.known.vouched_at_ms > 0).then_some(&self.known)
    }

    /// How often every relay has failed since one last worked.
    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    /// How long the present relay may take to accept a connection, and over each step of the greeting, on a fast link.
    pub fn greeting_patience(&self) -> Duration {
        GREETING * (1 << self.doublings().min(4))
    }

    /// The bound of the random pause before the present relay is tried.
    pub fn longest_pause(&self) -> Duration {
        LONGEST_PAUSE.min(FIRST_PAUSE * (1 << self.doublings().min(7)))
    }

    /// The bound of a further random pause, for a device that is off screen and has nothing to send. In a large cluster
    /// so many can lose their connections at once that they would keep the devices on screen from connecting.
    pub fn spread_off_screen(&self) -> Duration {
        // Only a cluster with more relays than a store has homes names any.
        match self.known.homes.is_empty() {
            true => Duration::ZERO,
            false => SPREAD_OFF_SCREEN,
        }
    }

    /// A store's homes are in different zones, so if that many relays fail, they are more likely slow than lost. A device
    /// that knows a dozen must not leave a greeting half done at each of them.
    fn doublings(&self) -> u32 {
        self.rounds.max(self.failures / MOST_HOMES as u32)
    }

    /// Whether every other relay has failed since one last worked.
    pub fn has_tried_all(&self) -> bool {
        self.rounds > 0 || self.stops.len() == 1
    }

    /// Takes the present relay's directions. If those send the device away, it is another's turn.
    pub fn follow(&mut self, directions: Directions, now_ms: u64) {
        let from = self.relay().to_owned();
        let followed = |urls: Vec<String>, most| {
            let urls = urls
                .into_iter()
                .filter(|it| Directions::may_lead(&from, it));
            Vec::from_iter(urls.take(most))
        };
        let homes = followed(directions.homes, MOST_HOMES);
        if Directions::may_name(&from) {
            self.known.homes.clone_from(&homes);
            self.known.others = followed(directions.others, MOST_OTHERS);
            if self.is_own() && !is_within(self.known.vouched_at_ms, VOUCHED_AGAIN_AFTER_MS, now_ms)
            {
                self.known.vouched_at_ms = now_ms;
            }
        }
        if directions.is_sent_away {
            self.stops[0].stays = true;
            self.redirects += 1;
            let is_worth_trying = |url: &String| *url != from && !self.failed.contains(url);
            let homes = homes
                .into_iter()
                .filter(|it| self.redirects <= MOST_REDIRECTS && is_worth_trying(it));
            for url in homes.rev() {
                // One that has sent the device on keeps its later turn, at which it must serve it.
                self.stops.retain(|it| it.url != url || it.stays);
                self.stops.push_front(Stop { url, stays: false });
            }
            self.note_stay(now_ms);
        }
    }

    /// Notes that the present relay serves the device, so that a failure begins a new round.
    pub fn note_success(&mut self, now_ms: u64) {
        (self.redirects, self.rounds) = (0, 0);
        self.failures = 0;
        self.failed.clear();
        self.stops.truncate(1);
        self.fill_round(now_ms);
    }

    /// Gives up the present relay.
    pub fn move_on(&mut self, now_ms: u64) {
        let Some(Stop { url, .. }) = self.stops.pop_front() else {
            return;
        };
        self.stops.retain(|it| it.url != url);
        self.failed.insert(url.clone());
        self.failures = self.failures.saturating_add(1);
        if self.stops.is_empty() {
            self.rounds += 1;
            self.redirects = 0;
            self.failed.clear();
            // An outage of everything says nothing against the directions.
            self.known.stayed_at_ms = None;
            self.fill_round(now_ms);
            if self.relay() == url {
                self.stops.rotate_left(1);
            }
        }
        self.note_stay(now_ms);
    }

    fn note_stay(&mut self, now_ms: u64) {
        if self.stops[0].stays && !self.is_staying(now_ms) {
            self.known.stayed_at_ms = Some(now_ms);
        }
    }

    fn is_staying(&self, now_ms: u64) -> bool {
        (self.known.stayed_at_ms).is_some_and(|it| is_within(it, STAYS_FOR_MS, now_ms))
    }

    /// Adds each relay that the round lacks.
    fn fill_round(&mut self, now_ms: u64) {
        let (known, stays) = (&self.known, self.is_staying(now_ms));
        let homes_lead = !stays && is_within(known.vouched_at_ms, VOUCHED_FOR_MS, now_ms);
        let first = known.homes.iter().filter(|_| homes_lead);
        for url in first
            .chain(&self.own)
            .chain(&known.homes)
            .chain(&known.others)
        {
            if self.stops.iter().all(|it| it.url != *url) {
                let url = url.clone();
                self.stops.push_back(Stop { url, stays });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 10 * VOUCHED_FOR_MS;

    fn urls(names: &str) -> Vec<String> {
        names.chars().map(|it| format!("wss://{it}")).collect()
    }

    fn with_own(names: &str, known: Option<&KnownRelays>, now_ms: u64) -> Itinerary {
        let known = known.cloned().unwrap_or_default();
        Itinerary::new(StoreId::default(), urls(names), known, now_ms)
    }

    fn directions(is_sent_away: bool, homes: &str, others: &str) -> Directions {
        Directions {
            is_sent_away,
            homes: urls(homes),
            others: urls(others),
        }
    }

    /// The relays that are left in a round if all fail. A capital is one that is asked to serve the device anyway.
    fn rest_of_round(itinerary: &mut Itinerary) -> String {
        let (mut tried, rounds) = (String::new(), itinerary.rounds());
        while itinerary.rounds() == rounds {
            let name = &itinerary.relay()["wss://".len()..];
            tried += &if itinerary.url().ends_with("&stay") {
                name.to_uppercase()
            } else {
                name.into()
            };
            itinerary.move_on(NOW);
        }
        tried
    }

    #[test]
    fn a_device_that_cannot_follow_directions_falls_back_on_its_own_relays() {
        let mut itinerary = with_own("ab", None, NOW);
        itinerary.follow(directions(true, "xy", "z"), NOW);
        assert_eq!(rest_of_round(&mut itinerary), "xyAb");
        assert_eq!(rest_of_round(&mut itinerary), "xyabz");
    }

    /// The patience with each of so many relays that fail in a row, in milliseconds.
    fn patience_in_turn(itinerary: &mut Itinerary, relays: usize) -> Vec<u128> {
        let fail = |_| {
            let patience = itinerary.greeting_patience();
            itinerary.move_on(NOW);
            patience.as_millis()
        };
        (0..relays).map(fail).collect()
    }

    #[test]
    fn patience_doubles_with_every_third_failure_however_many_relays_are_known() {
        for own in ["abc", "abcdefghijklmn"] {
            let mut itinerary = with_own(own, None, NOW);
            let expected = [1500, 3000, 6000, 12_000, 24_000, 24_000].map(|it| [it; 3]);
            assert_eq!(patience_in_turn(&mut itinerary, 18), expected.concat());
            itinerary.note_success(NOW);
            assert_eq!(patience_in_turn(&mut itinerary, 3), [1500; 3]);
        }
    }

    #[test]
    fn only_a_large_clusters_resting_devices_spread_their_return() {
        let mut itinerary = with_own("abc", None, NOW);
        itinerary.follow(directions(false, "", "abc"), NOW);
        assert_eq!(itinerary.spread_off_screen(), Duration::ZERO);
        itinerary.follow(directions(false, "axy", "bc"), NOW);
        itinerary.move_on(NOW);
        assert_eq!(itinerary.spread_off_screen(), SPREAD_OFF_SCREEN);
        assert_eq!(itinerary.longest_pause(), FIRST_PAUSE);
    }

    #[test]
    fn relays_that_send_a_device_back_and_forth_end_up_serving_it() {
        let mut itinerary = with_own("a", None, NOW);
        for homes in ["x", "a", "x", "a"] {
            assert!(!itinerary.url().ends_with("&stay"));
            itinerary.follow(directions(true, homes, ""), NOW);
        }
        assert!(itinerary.url().ends_with("&stay"));
    }

    #[test]
    fn the_next_sync_goes_straight_home_until_a_day_has_passed_or_the_list_changes() {
        let mut itinerary = with_own("a", None, NOW);
        itinerary.follow(directions(true, "xy", "z"), NOW);
        itinerary.follow(directions(false, "xy", "z"), NOW + VOUCHED_FOR_MS - 1);
        let next = |own, now_ms| rest_of_round(&mut with_own(own, itinerary.known(), now_ms));
        assert_eq!(next("a", NOW + 1), "xyaz");
        assert_eq!(next("a", NOW + VOUCHED_FOR_MS), "axyz");
        assert_eq!(next("b", NOW + 1), "b");
    }

    #[test]
    fn a_device_that_has_had_to_stay_wastes_no_time_in_its_next_syncs() {
        let mut itinerary = with_own("a", None, NOW);
        itinerary.follow(directions(true, "x", ""), NOW);
        itinerary.move_on(NOW);
        let next = |now_ms| rest_of_round(&mut with_own("a", itinerary.known(), now_ms));
        assert_eq!([next(NOW + 1), next(NOW + STAYS_FOR_MS)], ["AX", "xa"]);
    }

    #[test]
    fn directions_are_followed_only_where_both_ends_can_be_authenticated() {
        let cases = [
            ("wss://a", "wss://x", true),
            ("ws://127.0.0.1:1", "ws://localhost:2", true),
            ("ws://[::1]:1/", "wss://x", true),
            ("ws://a", "wss://x", false),
            ("wss://a", "ws://x", false),
            ("wss://a", "ws://127.0.0.1:2", false),
            ("ws://127.0.0.1:1", "ws://127.0.0.1:2@x", false),
            ("ws://127.0.0.1:1", "ws://localhost.x:2", false),
            ("wss://a", "https://x", false),
        ];
        for (from, to, is_followed) in cases {
            let mut itinerary = Itinerary::new(
                StoreId::default(),
                vec![from.into()],
                KnownRelays::default(),
                NOW,
            );
            let homes = vec![to.into()];
            itinerary.follow(
                Directions {
                    is_sent_away: true,
                    others: homes.clone(),
                    homes,
                },
                NOW,
            );
            itinerary.note_success(NOW);
            assert_eq!(
                itinerary.stops.iter().any(|it| it.url == to),
                is_followed,
                "{from} {to}"
            );
        }
    }
}
