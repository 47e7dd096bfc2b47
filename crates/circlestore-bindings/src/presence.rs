//! Whether a device follows its store, and whether it is [dormant](Device::set_dormant).
//!
//! An online device follows, except that a background sync which ends off screen stops the follower. A
//! device that is off screen and does not follow is dormant, since its process may be suspended.

use std::{
    sync::{Mutex, MutexGuard, PoisonError, RwLock},
    time::{Duration, Instant},
};

use circlestore::{Device, Following, Interrupt};

use crate::{Connection, Failure, Tell};

const PAUSE_FOR_OTHER_SYNCS: Duration = Duration::from_millis(10);

pub(crate) struct Presence {
    device: Device,
    tell: Tell,
    state: Mutex<State>,
    /// Shared by the syncs under way. One begins only with `state` locked.
    syncs: RwLock<()>,
}

struct State {
    is_online: bool,
    is_on_screen: bool,
    follower: Option<Following>,
    /// Ends the syncs under way.
    interrupt: Interrupt,
}

impl Presence {
    pub fn new(device: Device, tell: Tell) -> Self {
        let state = State {
            is_online: false,
            is_on_screen: true,
            follower: None,
            interrupt: Interrupt::default(),
        };
        Self {
            device,
            tell,
            state: state.into(),
            syncs: RwLock::default(),
        }
    }

    pub fn set_online(&self, is_online: bool) {
        let mut state = self.state();
        state.is_online = is_online;
        if !is_online {
            self.disconnect(&mut state);
        } else if state.follower.as_ref().is_none_or(Following::has_ended) {
            self.follow(&mut state);
        }
    }

    pub fn set_on_screen(&self, is_on_screen: bool) {
        let mut state = self.state();
        state.is_on_screen = is_on_screen;
        self.device.set_on_screen(is_on_screen);
        match state.follower {
            Some(_) => {}
            None if is_on_screen && state.is_online => self.follow(&mut state),
            None => self.device.set_dormant(!is_on_screen),
        }
    }

    /// Returns what is raised when the device next disconnects.
    pub fn require_online(&self) -> Result<Interrupt, Failure> {
        self.state().require_online()
    }

    pub fn sync(&self, timeout: Option<Duration>) -> Result<(), Failure> {
        let state = self.state();
        let interrupt = state.require_online()?;
        let has_own_connection = state.follower.is_none();
        let under_way = self.syncs.read();
        drop(state);
        let outcome = self.device.sync_until(timeout, &interrupt);
        drop(under_way);
        if has_own_connection {
            let state = self.state();
            if state.follower.is_none() {
                (self.tell)(Connection::Offline.into());
            }
        }
        match outcome {
            Err(_) if interrupt.is_raised() => Err(Failure::offline()),
            outcome => Ok(outcome?),
        }
    }

    pub fn sync_in_background(&self, timeout: Duration) -> Result<bool, Failure> {
        let began = Instant::now();
        let outcome = self.sync(Some(timeout));
        // Disconnecting would fail the app's other syncs, which are about to end too.
        while began.elapsed() < timeout && self.syncs.try_write().is_err() {
            std::thread::sleep(PAUSE_FOR_OTHER_SYNCS);
        }
        let mut state = self.state();
        if !state.is_on_screen {
            self.disconnect(&mut state);
        }
        match outcome {
            Ok(()) => Ok(true),
            Err(failure) if matches!(failure.name, "RelayUnreachable" | "SyncTimeout") => Ok(false),
            Err(failure) => Err(failure),
        }
    }

    fn follow(&self, state: &mut State) {
        self.device.set_dormant(false);
        (self.tell)(Connection::Connecting.into());
        state.follower = Some(self.device.follow());
    }

    fn disconnect(&self, state: &mut State) {
        // This comes first, or a sync would take over from the follower.
        std::mem::take(&mut state.interrupt).raise();
        let was_following = state.follower.take().is_some();
        drop(self.syncs.write());
        self.device.set_dormant(!state.is_on_screen);
        if was_following {
            (self.tell)(Connection::Offline.into());
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn require_online(&self) -> Result<Interrupt, Failure> {
        let interrupt = self.is_online.then(|| self.interrupt.clone());
        interrupt.ok_or_else(Failure::offline)
    }
}
