//! What the app and the syncer tell each other while a store recovers from the loss of its log's end.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Choice, DeviceId, Doubt, Hash, Intent, Position, UserId, Wait, WriteId,
};
use serde::{Deserialize, Serialize};

use super::{Database, Item, Lane, Sql, Task};
use crate::Result;

/// The operator's token for creating stores, until a relay has the store again.
pub(crate) const TOKEN: &str = "token for returning the store";
const WAITED_AT: &str = "stops at which requests have waited";
const REQUESTS: &str = "restart requests";
const WAITING: &str = "audiences that wait";
const DOUBTS: &str = "doubts";
/// The record by which the app asks the syncer to find out what waits.
pub(crate) const STATUS_ASKED: &str = "restart status asked";

/// What an item of the kind `restart` asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Request {
    Resume(Choice),
    Confirm(Audience),
}

/// The members that a device knew in a history which has lost a change that took some right away.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownMembers {
    pub audience: Audience,
    /// The name of that change, if the device still has it.
    pub lost: Option<Hash>,
    /// What a relay is shown. A circle that is in doubt only because the store is has nothing to show.
    pub proof: Option<Doubt>,
    /// A circle's users, or the store's devices and codes, by the bytes of their ids.
    pub members: BTreeMap<[u8; 8], Place>,
    /// `members` are instead those who were out, unless they have been added after their `since`.
    pub lists_those_out: bool,
    /// The users who are in now, and were not on the other side, or not in the same way.
    pub newcomers: Vec<UserId>,
}

/// How someone is in an audience.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The position of the add.
    pub since: Position,
    /// In a circle she may write. In the store she may create circles.
    pub writes: bool,
    /// She is a manager, or an admin.
    pub manages: bool,
    pub keeps: bool,
}

/// Records what an item is for. Call it in the transaction that queues the item.
pub(crate) fn keep_request(database: &Database, id: WriteId, request: Request) -> Result<()> {
    let mut requests: BTreeMap<WriteId, Request> = database.get(REQUESTS)?.unwrap_or_default();
    requests.retain(|id, _| database.outbox.item(*id).is_some());
    requests.insert(id, request);
    database.put(REQUESTS, &requests)
}

pub(crate) fn is_request(item: &Item) -> bool {
    matches!(item.task, Task::Change(Intent::Restart(_)))
}

/// The requests that the app has queued, in order.
pub(crate) fn requests(database: &Database) -> Result<Vec<(WriteId, Request)>> {
    let changes = database.outbox().pending(Lane::Changes, 0);
    (changes.filter(|it| is_request(it)))
        .map(|item| Ok((item.id, request_of(database, item)?)))
        .collect()
}

/// What an item asks for. One that an earlier release has queued has no record.
pub(crate) fn request_of(database: &Database, item: &Item) -> Result<Request> {
    let requests: BTreeMap<WriteId, Request> = database.get(REQUESTS)?.unwrap_or_default();
    let begins = Intent::Restart(circlestore_protocol::RestartStep::Begin);
    let unrecorded = match &item.task {
        Task::Change(intent) if *intent == begins => Choice::Store { from: None },
        _ => Choice::AllCircles,
    };
    Ok((requests.get(&item.id).copied()).unwrap_or(Request::Resume(unrecorded)))
}

/// Notes that a stopped relay, whose log is whole up to `intact`, has had so many devices' reports. Returns the
/// requests that had waited at a relay with another log or more reports. They were decided by what that one knew.
pub(crate) fn note_stop(
    database: &Database,
    (intact, reported): (Position, u32),
    must_wait: bool,
) -> Result<Vec<WriteId>> {
    let before: BTreeMap<WriteId, (Position, u32)> = database.get(WAITED_AT)?.unwrap_or_default();
    let ids = Vec::from_iter(requests(database)?.into_iter().map(|(id, _)| id));
    let waiting = ids.iter().filter(|id| must_wait || before.contains_key(id));
    database.put(
        WAITED_AT,
        &BTreeMap::from_iter(waiting.map(|id| (id, (intact, reported)))),
    )?;
    let has_lapsed = |id: &WriteId| {
        before
            .get(id)
            .is_some_and(|it| it.0 != intact || it.1 > reported)
    };
    Ok(ids.into_iter().filter(has_lapsed).collect())
}

/// The audiences that took no writes when a relay last said.
pub(crate) fn waiting(database: &Database) -> Result<Vec<(Audience, Wait)>> {
    Ok(database.get(WAITING)?.unwrap_or_default())
}

pub(crate) fn keep_waiting(database: &Database, waiting: &Vec<(Audience, Wait)>) -> Result<()> {
    database.run(
        "DELETE FROM circlestore_restart WHERE reason <> 'doubt'",
        [],
    )?;
    let insert = "INSERT INTO circlestore_restart
                  VALUES (?1, ?2, ?3, (SELECT user FROM circlestore_devices WHERE id = ?3), ?4)";
    for (audience, wait) in waiting {
        for (reason, device, position) in rows_of(wait) {
            let (device, position) = (
                device.map(|it| it.to_string()),
                position.map(|it| it.0.cast_signed()),
            );
            database.run(insert, (audience.to_string(), reason, device, position))?;
        }
    }
    database.put(WAITING, waiting)
}

/// How `circlestore_restart` shows a wait: each row's reason, device and position.
fn rows_of(wait: &Wait) -> Vec<(&'static str, Option<DeviceId>, Option<Position>)> {
    let one = |reason, device: &DeviceId| vec![(reason, Some(*device), None)];
    match wait {
        Wait::Admin {
            source, furthest, ..
        } => {
            let (source, cut) = source.unzip();
            let furthest = furthest.map(|(device, cut)| ("furthest", Some(device), Some(cut)));
            [("admin", source, cut)]
                .into_iter()
                .chain(furthest)
                .collect()
        }
        Wait::Reports(devices) => devices.iter().flat_map(|it| one("report", it)).collect(),
        Wait::Source(device) => vec![("source", *device, None)],
        Wait::Choice(device) => one("choice", device),
        Wait::Checkpoint(device) => one("checkpoint", device),
        Wait::Vouch(device) => one("vouch", device),
        Wait::Loss(device) => one("loss", device),
        Wait::OtherHistory(device) => one("history", device),
        Wait::Confirmation { shown_by, .. } => one("confirmation", shown_by),
    }
}

pub(crate) fn doubts(database: &Database) -> Result<Vec<KnownMembers>> {
    Ok(database.get(DOUBTS)?.unwrap_or_default())
}

pub(crate) fn keep_doubts(database: &Database, doubts: &Vec<KnownMembers>) -> Result<()> {
    database.run("DELETE FROM circlestore_restart WHERE reason = 'doubt'", [])?;
    let insert = "INSERT INTO circlestore_restart SELECT ?1, 'doubt', NULL, ?2, NULL
                  EXCEPT SELECT * FROM circlestore_restart";
    for doubt in doubts {
        let newcomers = doubt.newcomers.iter().map(|it| Some(it.to_string()));
        for user in newcomers.chain(doubt.newcomers.is_empty().then_some(None)) {
            database.run(insert, (doubt.audience.to_string(), user))?;
        }
    }
    database.put(DOUBTS, doubts)
}
