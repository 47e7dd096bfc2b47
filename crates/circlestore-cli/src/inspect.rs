//! `inspect`: the end of a relay's log, as the relay sees it.

use std::path::PathBuf;

use circlestore::{Position, ResultSet, StoreId, Value};
use circlestore_protocol::{Body, Change, CircleChange, KeyChange, StoreChange, WriteKind};
use circlestore_relay::{
    TransferError,
    engine::{Embedded, Engine, EngineError, LogRange},
    record::{Record, RecordStream},
};
use data_encoding::HEXLOWER;

use crate::{CommandFailure, Output, Result};

const COLUMNS: [&str; 7] = [
    "position", "device", "kind", "audience", "epoch", "bytes", "sealed",
];
const SEALED_SHOWN: usize = 16;

#[derive(clap::Args)]
pub struct InspectArguments {
    /// The relay's folder; the relay may be running, since a copy is read
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The store
    store: StoreId,
    /// How many entries
    #[arg(long, value_name = "N", default_value_t = 40)]
    last: u64,
}

pub fn run(
    InspectArguments { data, store, last }: &InspectArguments,
    output: Output,
) -> Result<()> {
    let scratch = tempfile::tempdir().map_err(CommandFailure::system("make a temporary folder"))?;
    let runtime =
        tokio::runtime::Runtime::new().map_err(CommandFailure::system("start threads"))?;
    let records = runtime.block_on(async {
        let engine = Embedded::open_copy(data, scratch.path())?;
        Ok::<_, CommandFailure>(
            latest(&engine, *store, *last)
                .await
                .map_err(TransferError::Source)?,
        )
    })?;
    let (columns, rows) = (
        COLUMNS.map(String::from).into(),
        records.iter().flat_map(rows).collect(),
    );
    output.list(
        "entries",
        &ResultSet {
            columns,
            rows,
            ..ResultSet::default()
        },
    )
}

pub async fn latest(
    engine: &dyn Engine,
    store: StoreId,
    count: u64,
) -> Result<Vec<Record>, EngineError> {
    let through = engine.head(store).await?.position;
    let log_range = LogRange {
        stream: RecordStream::Log,
        after: Position(through.0.saturating_sub(count)),
        through,
    };
    Ok(engine.read(store, &[log_range], usize::MAX).await?.items)
}

/// One row for each part of a write, or one for a roster change.
fn rows(record: &Record) -> Vec<Vec<Value>> {
    let row = |kind: &str, rest: [Value; 4]| {
        let first = [
            record.position().0.cast_signed().into(),
            record.entry.author.to_string().into(),
            kind.into(),
        ];
        first.into_iter().chain(rest).collect()
    };
    match &record.entry.body {
        Body::Roster(roster) => {
            vec![row(
                change_name(&roster.change),
                [
                    roster.audience.to_string().into(),
                    Value::Null,
                    Value::Null,
                    Value::Null,
                ],
            )]
        }
        Body::Write(write) => {
            let parts = write.parts().map(|part| {
                let (epoch, sealed) = (i64::from(part.epoch.0), &part.sealed);
                let shown = HEXLOWER.encode(&sealed[..sealed.len().min(SEALED_SHOWN)]);
                row(
                    kind_name(&write.kind),
                    [
                        part.audience.to_string().into(),
                        epoch.into(),
                        (sealed.len() as i64).into(),
                        shown.into(),
                    ],
                )
            });
            parts.collect()
        }
    }
}

fn kind_name(kind: &WriteKind) -> &'static str {
    match kind {
        WriteKind::Changes => "write",
        WriteKind::Withdrawn => "withdrawn write",
        WriteKind::Pin => "pin",
        WriteKind::Returned(_) => "write given back",
        WriteKind::Restated(_) => "restated rows",
        WriteKind::Manifest(_) => "manifest",
        WriteKind::Vouch(_) => "vouch",
        WriteKind::AskFullCheckpoint => "request for a full checkpoint",
        WriteKind::RejectionNotice => "notice of a rejection",
        WriteKind::Forget(_) => "forgetting of deleted rows",
        WriteKind::Handover => "handover of lost writes",
    }
}

fn change_name(change: &Change) -> &'static str {
    match change {
        Change::Store(StoreChange::Found { .. }) => "found",
        Change::Store(StoreChange::Invite { .. }) => "invite",
        Change::Store(StoreChange::Join { .. }) => "join",
        Change::Store(StoreChange::Copy { .. }) => "copy",
        Change::Store(StoreChange::Revoke { .. }) => "revoke",
        Change::Circle(CircleChange::Create { .. }) => "create",
        Change::Circle(CircleChange::Add { .. }) => "add",
        Change::Circle(CircleChange::Remove { .. }) => "remove",
        Change::Key(KeyChange::Open(_)) => "open epoch",
        Change::Snapshot(_) => "roster snapshot",
        Change::Recovery(circlestore_protocol::RecoveryChange::Resume(_)) => "resume",
        Change::Recovery(circlestore_protocol::RecoveryChange::Confirm { .. }) => "confirm members",
        Change::Key(KeyChange::AskKey(_)) => "ask for key",
        Change::Key(KeyChange::Rewrap(..)) => "wrap again",
        Change::Store(StoreChange::Keeper { .. }) => "keeper",
        Change::Store(StoreChange::Grant { .. }) => "grant",
        Change::Store(StoreChange::Set(_)) => "setting",
        Change::Store(StoreChange::Propose(_)) => "propose",
        Change::Store(StoreChange::Anchor(_)) => "anchor",
        Change::Store(StoreChange::Retract(_)) => "retract",
        Change::Store(StoreChange::Reinstate(_)) | Change::Circle(CircleChange::Reinstate(_)) => {
            "reinstate"
        }
        Change::Store(StoreChange::Settle(_)) => "settle",
        Change::Store(StoreChange::Age(_)) => "age",
        Change::Store(StoreChange::Confirm(_)) | Change::Circle(CircleChange::Confirm { .. }) => {
            "confirm"
        }
        Change::Circle(CircleChange::Rename { .. }) => "rename",
        Change::Circle(CircleChange::Close { .. }) => "close",
        Change::Circle(CircleChange::Demote { .. }) => "demote",
        Change::Circle(CircleChange::Enter { .. }) => "enter",
        Change::Store(StoreChange::Restart(_)) => "restart",
    }
}
