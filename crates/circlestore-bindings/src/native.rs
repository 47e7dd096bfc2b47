//! A device in a folder, which syncs on the library's own thread.

use std::{path::Path, sync::Arc, time::Duration};

use circlestore::{Audience, Device, Options};

use crate::{
    AppSession, Connection, DeviceOrigin, Diagnostics, Failure, Log, LogRequest, Notice,
    OpenRequest, Tell,
    files::{parse_file, range_of},
    presence::Presence,
    value::{read_values, write_rows},
};

/// What a binding with threads and a file system needs beside an [`AppSession`]. Any thread may use
/// it.
pub struct Native {
    device: Device,
    presence: Presence,
    tell: Tell,
    _diagnostics: Option<Diagnostics>,
}

impl Native {
    /// Opens or prepares the device in a folder. It starts offline.
    pub fn open(folder: &Path, opening: &OpenRequest, tell: Tell) -> Result<Self, Failure> {
        let _diagnostics = opening.start_diagnostics(&tell);
        if opening.salvage {
            match opening.key {
                Some(key) => Device::salvage(folder, &key.into())?,
                None => Device::mend(folder)?,
            };
        }
        let options = Options {
            key: opening.key.map(Into::into),
            allow_plain: opening.allow_plain,
            root_certificates: opening.root_certificates.clone(),
            schema: opening.schema,
            ..Options::default()
        };

        let device = match &opening.enrolment {
            DeviceOrigin::Open => Device::open(folder, options),
            DeviceOrigin::Create(store) => Device::prepare_create(folder, store, options),
            DeviceOrigin::Import { store, from } => {
                Device::prepare_import(folder, store, from, options, |_| {})
            }
            DeviceOrigin::Join {
                code,
                relays,
                expect,
            } => {
                let options = Options {
                    expect: *expect,
                    ..options
                };
                Device::prepare_join(
                    folder,
                    &DeviceOrigin::code(code, relays.as_deref())?,
                    options,
                )
            }
        };
        let device = device?;
        Ok(Self {
            presence: Presence::new(device.clone(), tell.clone()),
            device,
            tell: ending_on_revocation(tell),
            _diagnostics,
        })
    }

    /// As [`Device::erase`].
    pub fn erase(folder: &Path) -> Result<(), Failure> {
        Ok(Device::erase(folder)?)
    }

    /// The device, for a binding that runs SQL on the app's own thread.
    pub fn device(&self) -> &Device {
        &self.device
    }

    /// As [`Device::try_query`], with the parameters in JSON. It gives the rows in JSON, and then a NUL
    /// and a name for each column: a [`Rows`](crate::Rows) would take longer to write and to parse than
    /// the query does. Names that repeat need that form, so then it gives nothing.
    pub fn try_query(&self, sql: &str, parameters: &str) -> Option<String> {
        let parameters = read_values(&mut serde_json::Deserializer::from_str(parameters)).ok()?;
        let found = self.device.try_query(sql, &parameters)?;
        let mut text = Vec::with_capacity(1024);
        write_rows(&found.rows, &mut serde_json::Serializer::new(&mut text)).ok()?;
        for (at, name) in found.columns.iter().enumerate() {
            if found.columns[..at].contains(name) {
                return None;
            }
            text.push(0);
            text.extend(name.as_bytes());
        }
        String::from_utf8(text)
            .ok()
            .filter(|_| !found.columns.is_empty())
    }

    /// A session for the calling thread. Each passes on the device's events, so make one.
    pub fn session(&self) -> AppSession {
        AppSession::new(self.device.clone(), self.tell.clone())
    }

    /// Starts or stops following. Stopping waits for the device's lock, so no transaction may be
    /// open.
    pub fn set_online(&self, online: bool) {
        self.presence.set_online(online);
    }

    /// As [`Device::set_on_screen`]. An offline device that goes off screen becomes
    /// [dormant](Device::set_dormant), so then no transaction may be open.
    pub fn set_on_screen(&self, on_screen: bool) {
        self.presence.set_on_screen(on_screen);
    }

    /// Blocks as [`Device::sync`] does, or until the device is taken offline.
    pub fn sync(&self, timeout: Option<Duration>) -> Result<(), Failure> {
        self.presence.sync(timeout)
    }

    /// Syncs for at most `timeout`, and returns whether the device became current. One that is off screen
    /// then disconnects and is [dormant](Device::set_dormant), until it is put on screen or online.
    pub fn sync_in_background(&self, timeout: Duration) -> Result<bool, Failure> {
        self.presence.sync_in_background(timeout)
    }

    /// Blocks as [`Device::get_file`] does, for so many bytes from an offset. Offline it gives only what is here.
    pub fn get_file(
        &self,
        file: &str,
        (offset, length): (u64, Option<u64>),
        out: impl std::io::Write,
        timeout: Option<Duration>,
    ) -> Result<(), Failure> {
        let online = self.presence.require_online();
        let interrupt = online.clone().unwrap_or_default();
        if online.is_err() {
            interrupt.raise();
        }
        let (file, range) = (parse_file(file)?, range_of(offset, length));
        match (self.device).get_file_until(&file, range, out, timeout, &interrupt) {
            Err(circlestore::Error::SyncTimeout) if interrupt.is_raised() => {
                Err(Failure::offline())
            }
            outcome => Ok(outcome?),
        }
    }

    /// Blocks as [`Device::log`] does.
    pub fn log(&self, request: &LogRequest) -> Result<Log, Failure> {
        self.presence.require_online()?;
        let query = request.query(&self.device)?;
        Ok(match request.after {
            Some(_) => self.device.log_forwards(&query)?.into(),
            None => self.device.log(&query)?.into(),
        })
    }
}

/// A revoked device stops following, and the library has no event for that but the loss of the
/// store.
fn ending_on_revocation(tell: Tell) -> Tell {
    Arc::new(move |notice| {
        let is_revoked = matches!(&notice, Notice::AccessLost { audience } if audience.parse() == Ok(Audience::Store));
        tell(notice);
        if is_revoked {
            tell(Connection::Offline.into());
        }
    })
}

/// Starts the thread on which an SDK runs the app's SQL. The deepest statement that is accepted
/// takes about 1 MiB of stack on x86-64, and other processors' frames may be larger.
pub fn spawn_device_thread(serve: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new()
        .name("circlestore sql".into())
        .stack_size(8 << 20);
    thread.spawn(serve).expect("the system can start a thread");
}
