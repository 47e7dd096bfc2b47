//! Going on after a relay has lost the end of its log.

use circlestore_protocol::{
    Audience, Choice, CircleId, DeviceId, Intent, Rejection, RestartStep, Wait, WriteId,
};
use serde_json::json;

use super::membership;
use crate::{
    Allow, Device, Error, Result,
    storage::{
        Database, Sql, Task,
        restart_records::{self, Request, STATUS_ASKED},
    },
};

impl Device {
    /// Resumes a store whose relay has lost the end of its log. Only an admin may. Call it once devices fail with
    /// `RelayRolledBack` or `RelayRestored`, and then sync. It does nothing to a store that is not waiting for it.
    ///
    /// The store continues from the rows of the admin's or keeper's device that has read furthest, among those that
    /// have connected since the loss. Other devices send their own later writes again.
    ///
    /// It gives up no write that a connected device has read. If it would, it stays pending, and `circlestore_restart`
    /// says why. It fails with `WouldDestroy` if this device's own rows are known to be among those.
    pub fn restart_store(&self) -> Result<WriteId> {
        self.restart(Audience::Store, None)
    }

    /// With [`Allow::DESTROY`], resumes the store although connected devices have read writes that it then lacks.
    /// Those devices list the rows in `circlestore_voided_rows`.
    pub fn restart_store_with(&self, Allow { destroy }: Allow) -> Result<WriteId> {
        match destroy {
            true => self.queue_request(
                Request::Resume(Choice::StoreAtAnyCost),
                membership::require_admin,
            ),
            false => self.restart_store(),
        }
    }

    /// Resumes an audience from the rows of one device, or else of the best that has connected since the loss.
    /// That takes an admin, or for a circle one of its managers. Most circles resume by themselves.
    ///
    /// The item is rejected as `NotASource` if that device has not connected, or its rows do not continue the log.
    pub fn restart(&self, audience: Audience, from: Option<DeviceId>) -> Result<WriteId> {
        let choice = match audience {
            Audience::Store => Choice::Store { from },
            Audience::Circle(circle) => Choice::Circle { circle, from },
        };
        self.queue_request(Request::Resume(choice), |database| match audience {
            Audience::Store => {
                membership::require_admin(database)?;
                let mut waiting = restart_records::waiting(database)?.into_iter();
                match waiting.find(|(_, wait)| from.is_none() && *wait == Wait::Loss(self.id())) {
                    Some((audience, _)) => Err(Error::RestartWouldDestroy(audience)),
                    None => Ok(()),
                }
            }
            Audience::Circle(circle) => require_manager(database, circle),
        })
    }

    /// Stops waiting for devices: each circle that has yet to resume does so from the best device that has connected.
    /// One that nobody could load from an old backup still waits for a member with its rows. Only an admin may.
    ///
    /// So does the store, if a queued [`Self::restart_store`] has been answered with a `choice` in `circlestore_restart`.
    pub fn end_restart(&self) -> Result<WriteId> {
        let request = Request::Resume(Choice::AllCircles);
        self.queue_request(request, |database| {
            membership::require_admin(database)?;
            accept_the_stores_best_source(database)
        })
    }

    /// Accepts an audience's present members, after the log has lost a removal. Remove those who should not be
    /// there first: `circlestore_restart` lists the newcomers.
    ///
    /// It ends this device's doubt. By an admin or a manager it also lets the audience take writes again, and ends
    /// the doubt of each device that knew her as one.
    pub fn confirm_members(&self, audience: Audience) -> Result<WriteId> {
        self.queue_request(Request::Confirm(audience), |_| Ok(()))
    }

    /// Makes the next sync bring `circlestore_restart` up to date. An admin is then told of all circles.
    pub fn ask_restart_status(&self) -> Result<()> {
        self.write(|database| database.put(STATUS_ASKED, &()))
    }

    /// Gives the operator's token for creating stores. A relay that asks for one does so too before it takes back a store
    /// that is newer than its backup. The founder's device offers that after [`Self::ask_restart_status`] or a restart.
    pub fn set_restart_token(&self, token: &str) -> Result<()> {
        self.write(|database| database.put(restart_records::TOKEN, &token))
    }

    fn queue_request(
        &self,
        request: Request,
        check: impl FnOnce(&Database) -> Result<()>,
    ) -> Result<WriteId> {
        let text = |from: Option<DeviceId>| from.map(|it| it.to_string());
        let (step, content) = match request {
            Request::Resume(Choice::Store { from: None }) => {
                (RestartStep::Begin, json!({ "step": "begin" }))
            }
            Request::Resume(Choice::Store { from }) => (
                RestartStep::Begin,
                json!({ "step": "begin", "from": text(from) }),
            ),
            Request::Resume(Choice::StoreAtAnyCost) => (
                RestartStep::Begin,
                json!({ "step": "begin", "destroy": true }),
            ),
            Request::Resume(Choice::Circle { circle, from }) => (
                RestartStep::End,
                json!({ "step": "circle", "circle": circle.to_string(), "from": text(from) }),
            ),
            Request::Resume(Choice::AllCircles | Choice::Refuse(_)) => {
                (RestartStep::End, json!({ "step": "end" }))
            }
            Request::Confirm(audience) => (
                RestartStep::End,
                json!({ "step": "confirm", "audience": audience.to_string() }),
            ),
        };
        self.enqueue(|database, id| {
            check(database)?;
            let task = Task::Change(Intent::Restart(step));
            membership::push_roster_task(database, id, task, &content)?;
            restart_records::keep_request(database, id, request).map(|()| id)
        })
    }
}

/// Has each queued restart of the store that names no source take the one that the app has been shown.
fn accept_the_stores_best_source(database: &Database) -> Result<()> {
    let restart = |from| Request::Resume(Choice::Store { from });
    for wait in restart_records::waiting(database)? {
        if let (Audience::Store, Wait::Choice(source)) = wait {
            let requests = restart_records::requests(database)?.into_iter();
            for (id, _) in requests.filter(|(_, it)| *it == restart(None)) {
                restart_records::keep_request(database, id, restart(Some(source)))?;
            }
        }
    }
    Ok(())
}

fn require_manager(database: &Database, circle: CircleId) -> Result<()> {
    let sql =
        "SELECT 1 FROM circlestore__members WHERE circle = ? AND user = ? AND role = 'manager'";
    let place = (circle.to_string(), database.user()?.to_string());
    let manages = !database.select(sql, place, |_| Ok(()))?.is_empty();
    match manages || database.directory().is_admin(database.user()?)? {
        true => Ok(()),
        false => Err(Rejection::NotPermitted.into()),
    }
}
