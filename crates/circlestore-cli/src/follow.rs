//! `sync --follow`: one line for each event, until a signal or a revocation.

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver},
    thread,
    time::Duration,
};

use circlestore::{Audience, AudienceState, Device, Error, Event, ItemState};
use serde_json::json;

use crate::{
    Output, Result,
    advice::advice,
    circle::Names,
    output::{counted, printable, to_stderr},
    progress,
    signals::StopSignal,
    sync,
};

/// Syncing never waits for a reader of the lines: with this many unread, further events are not
/// printed.
const UNREAD_EVENTS: usize = 65_536;
const LINES_A_LOAD: f64 = 5.0;

/// What is worth a line.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    Writes,
    /// A keeper reads every write of the store, which would drown the rest.
    Checkpoints,
}

pub fn run(
    device: &Device,
    timeout: Option<Duration>,
    detail: Detail,
    output: Output,
) -> Result<()> {
    let stop = StopSignal::after(timeout)?;
    let (sender, events) = mpsc::sync_channel(UNREAD_EVENTS);
    let command = thread::current();
    let _subscription = device.subscribe(move |event| {
        if detail == Detail::Writes || !matches!(event, Event::Decided { .. } | Event::Conflicts(_))
        {
            let _ = sender.try_send(event.clone());
            command.unpark();
        }
    });
    let mut printer = Printer {
        device,
        output,
        names: Names::of(device)?,
        trouble: None,
        loads: BTreeMap::new(),
    };

    let ((end, ended), command) = (mpsc::channel(), thread::current());
    let following = device.follow_then(move || {
        let _ = end.send(());
        command.unpark();
    });
    let has_ended = printer.print_until(&events, &ended, &stop)?;
    drop(following);
    events
        .try_iter()
        .try_for_each(|event| printer.print(&event))?;

    let status = device.status()?;
    if let Some((name, message)) = printer.trouble.filter(|_| has_ended && !status.revoked) {
        return Err(Error::InFollower { name, message }.into());
    }
    if status.revoked {
        device.require_handovers_delivered()?;
    }
    let why = if status.revoked {
        "This device has been revoked. "
    } else {
        ""
    };
    output.reply(
        json!({ "position": status.position.0, "pending": status.pending, "revoked": status.revoked }),
        format_args!("{why}Stopped at position {}, with {} pending.", status.position, status.pending),
    )
}

struct Printer<'a> {
    device: &'a Device,
    output: Output,
    names: Names,
    /// Why the device is not connected, so that each retry does not say it again.
    trouble: Option<(&'static str, String)>,
    /// The step of each load that was last printed.
    loads: BTreeMap<Audience, f64>,
}

impl Printer<'_> {
    /// Returns whether the following ended by itself.
    fn print_until(
        &mut self,
        events: &Receiver<Event>,
        ended: &Receiver<()>,
        stop: &StopSignal,
    ) -> Result<bool> {
        while !stop.is_due() {
            match events.try_recv() {
                Ok(event) => self.print(&event)?,
                Err(_) if ended.try_recv().is_ok() => return Ok(true),
                Err(_) => stop.wait(),
            }
        }
        Ok(false)
    }

    /// Under `--json`, stdout is kept for the one final value.
    fn print(&mut self, event: &Event) -> Result<()> {
        match event {
            Event::Connected => self.trouble = None,
            Event::Circle { .. } => self.names.learn(self.device)?,
            Event::Disconnected(error) => {
                let before = self.trouble.replace((error.name(), error.to_string()));
                if before.is_some_and(|(name, _)| name == error.name()) {
                    return Ok(());
                }
            }
            Event::Loading {
                audience, share, ..
            } if !self.output.json => {
                let step = (share * LINES_A_LOAD).floor();
                if self.loads.insert(*audience, step) == Some(step) {
                    return Ok(());
                }
            }
            _ => {}
        }
        if self.output.json {
            to_json(event).into_iter().for_each(to_stderr);
            return Ok(());
        }
        self.describe(event)
            .map_or(Ok(()), |line| self.output.text(line))
    }

    fn describe(&self, event: &Event) -> Option<String> {
        Some(match event {
            Event::Connected => "Connected.".into(),
            Event::Disconnected(error) | Event::Trouble(error) => {
                format!("{}: {}", error.name(), printable(&error.to_string()))
            }
            Event::Outbox {
                id,
                state,
                error: Some(error),
            } => {
                format!("Your {id} is {}, {error}: {}.", state.name(), advice(error))
            }
            Event::Outbox {
                state: ItemState::Pending,
                ..
            } => return None,
            Event::Outbox { id, state, .. } => format!("Your {id} is {}.", state.name()),
            Event::Decided {
                author,
                id,
                position,
                verdicts,
            } if *author != self.device.id() => {
                let verdicts = verdicts.iter().map(|(audience, loss)| {
                    match (self.names.get(*audience), loss) {
                        (audience, None) => format!("applied in {audience}"),
                        (audience, Some(loss)) => format!("lost in {audience} ({loss})"),
                    }
                });
                format!(
                    "Position {position}: {id} from {author} {}.",
                    verdicts.collect::<Vec<_>>().join(", ")
                )
            }
            Event::Circle {
                id,
                state: AudienceState::Ready,
            } => {
                format!("The circle {} is ready.", self.names.get((*id).into()))
            }
            Event::Circle { id, .. } => {
                format!("The circle {} is loading.", self.names.get((*id).into()))
            }
            Event::Loading {
                audience,
                bytes,
                total_bytes,
                rows,
                share,
            } => {
                let loaded =
                    progress::loaded(&self.names, *audience, (*bytes, *total_bytes), *rows);
                format!("Loading {loaded}, {:.0}%.", share * 100.0)
            }
            Event::Published {
                audience,
                through,
                is_full_checkpoint,
                bytes,
            } => format!(
                "Published a {} of {} at position {through}, {}.",
                if *is_full_checkpoint {
                    "full checkpoint"
                } else {
                    "delta"
                },
                self.names.get(*audience),
                indicatif::DecimalBytes(*bytes)
            ),
            Event::Conflicts(new) => format!(
                "Position {}: {} in the conflicts of {}.",
                new.position,
                counted(new.rows, "new row"),
                self.names.get(new.audience)
            ),
            Event::DeviceAdded(device) => crate::membership::device_added(device),
            Event::Copied { original, device } => sync::copied(*original, *device),
            Event::AccessLost(audience) => sync::hidden(&self.names, *audience),
            _ => return None,
        })
    }
}

fn to_json(event: &Event) -> Option<serde_json::Value> {
    Some(match event {
        Event::Connected => json!({ "event": "connected" }),
        Event::Disconnected(error) => {
            json!({ "event": "disconnected", "error": error.name(), "message": error.to_string() })
        }
        Event::Outbox { id, state, error } => {
            json!({ "event": "outbox", "id": id.to_string(), "state": state.name(), "error": error })
        }
        Event::Decided {
            author,
            id,
            position,
            verdicts,
        } => {
            let verdicts = verdicts
                .iter()
                .map(|(audience, loss)| (audience.to_string(), loss.unwrap_or("applied")));
            json!({
                "event": "decided",
                "position": position.0,
                "author": author.to_string(),
                "id": id.to_string(),
                "verdicts": verdicts.collect::<serde_json::Value>(),
            })
        }
        Event::Circle { id, state } => {
            json!({ "event": "circle", "id": id.to_string(), "state": state.name() })
        }
        Event::Trouble(error) => {
            json!({ "event": "trouble", "error": error.name(), "message": error.to_string() })
        }
        Event::Loading {
            audience,
            bytes,
            total_bytes,
            rows,
            share,
        } => json!({
            "event": "loading",
            "audience": audience.to_string(),
            "bytes": bytes,
            "total_bytes": total_bytes,
            "rows": rows,
            "share": share,
        }),
        Event::Published {
            audience,
            through,
            is_full_checkpoint,
            bytes,
        } => json!({
            "event": "published",
            "audience": audience.to_string(),
            "position": through.0,
            "full_checkpoint": is_full_checkpoint,
            "bytes": bytes,
        }),
        Event::Conflicts(new) => json!({
        "event": "conflicts",
        "audience": new.audience.to_string(),
        "position": new.position.0,
        "id": new.write.to_string(),
        "rows": new.rows,
        }),
        Event::DeviceAdded(device) => json!({
            "event": "device_added",
            "id": device.id.to_string(),
            "position": device.joined.0,
            "linked_by": device.linked_by.map(|maker| maker.to_string()),
        }),
        Event::Copied { original, device } => {
            json!({ "event": "copied", "original": original.to_string(), "device": device.to_string() })
        }
        Event::AccessLost(audience) => {
            json!({ "event": "hidden", "audience": audience.to_string() })
        }
        _ => return None,
    })
}
