//! `status`, `outbox`, `conflicts`, `retry` and `dismiss`: where a device stands, with no network.

use circlestore::{AudienceStatus, Device, ResultSet, Status, Value, WriteId};
use serde_json::json;

use crate::{
    CommandFailure, Output, Result,
    circle::Names,
    membership::user_name,
    output::{counted, objects},
    table,
};

/// How much of a digest, and of an item's content, a table shows. `--json` has all of it.
const DIGEST_SHOWN: usize = 16;
const CONTENT_SHOWN: usize = 300;

pub fn status(device: &Device, output: Output) -> Result<()> {
    let status = device.status()?;
    let user = device.user().ok();
    if output.json {
        let audiences = status
            .audiences
            .iter()
            .map(|(id, audience)| (id.to_string(), audience_json(audience)));
        return output.json(&json!({
            "position": status.position.0,
            "pending": status.pending,
            "audiences": audiences.collect::<serde_json::Value>(),
            "store": device.store().to_string(),
            "user": user.map(|user| user.to_string()),
            "device": device.id().to_string(),
            "revoked": status.revoked,
            "suspended": status.suspended,
            "over_budget": status.over_budget,
        }));
    }
    let who = user.map_or(Ok("Nobody yet".into()), |user| user_name(device, user))?;
    output.text(format_args!(
        "{who}, on the device {} of the store {}.",
        device.id(),
        device.store()
    ))?;
    if status.revoked {
        return output.text("This device has been revoked, and holds no rows.");
    }
    if status.suspended {
        return output.text(format_args!(
            "Suspended: {}.",
            circlestore::Error::Suspended
        ));
    }
    output.text(format_args!(
        "At position {}, with {} pending.",
        status.position, status.pending
    ))?;
    if status.over_budget {
        let name = circlestore::OutboxItem::OVER_BUDGET;
        output.text(format_args!("{name}: {}.", crate::advice::advice(name)))?;
    }
    (crate::restart::waiting(device)?.iter()).try_for_each(|it| output.text(&it.text))?;
    output.text(audience_table(&status, &Names::of(device)?))
}

fn audience_json(
    AudienceStatus {
        state,
        epoch,
        digest,
        error,
    }: &AudienceStatus,
) -> serde_json::Value {
    json!({ "state": state.name(), "epoch": epoch.map(|epoch| epoch.0), "digest": digest.to_string(), "error": error })
}

fn audience_table(status: &Status, names: &Names) -> comfy_table::Table {
    let rows = status.audiences.iter().map(
        |(
            id,
            AudienceStatus {
                state,
                epoch,
                digest,
                error,
            },
        )| {
            let state = error.as_ref().map_or(state.name().into(), |error| {
                format!("{} ({error})", state.name())
            });
            let epoch = epoch.map(|epoch| i64::from(epoch.0));
            [
                names.get(*id).into(),
                state.into(),
                epoch.into(),
                format!("{digest:.DIGEST_SHOWN$}").into(),
            ]
        },
    );
    table::of(["audience", "state", "epoch", "digest"], rows)
}

pub fn outbox(device: &Device, all: bool, output: Output) -> Result<()> {
    let sql = "SELECT id, kind, state, error, handover, content FROM circlestore_outbox WHERE ? OR state != 'applied'";
    list_with_content("items", device.query(sql, &[all.into()])?, output)
}

pub fn conflicts(device: &Device, output: Output) -> Result<()> {
    let columns = match output.json {
        true => {
            "audience, position, write, author, conflict.error, table_name, change, content, parts"
        }
        false => {
            "coalesce(name, audience) AS audience, write, conflict.error, table_name, change, content"
        }
    };
    let sql = format!(
        "SELECT {columns} FROM circlestore_conflicts AS conflict LEFT JOIN circlestore_circles ON id = audience
         ORDER BY position, conflict.audience DESC, ordinal"
    );
    list_with_content("conflicts", device.query(&sql, &[])?, output)
}

/// The last column holds JSON, which a script gets as a value and a person gets cut short.
pub fn list_with_content(name: &str, mut rows: ResultSet, output: Output) -> Result<()> {
    if output.json {
        let mut items = objects(&rows);
        for content in items
            .as_array_mut()
            .into_iter()
            .flatten()
            .map(|item| &mut item["content"])
        {
            if let Some(Ok(parsed)) = content.as_str().map(serde_json::from_str) {
                *content = parsed;
            }
        }
        return output.json(&json!({ name: items }));
    }
    for content in rows.rows.iter_mut().filter_map(|row| row.last_mut()) {
        if let Value::Text(text) = content {
            *text = console::truncate_str(text, CONTENT_SHOWN, "…").into();
        }
    }
    output.list(name, &rows)
}

pub fn retry(device: &Device, rejected: WriteId, output: Output) -> Result<()> {
    let write = device.retry(rejected)?;
    output.reply(
        json!({ "write": write.to_string() }),
        format_args!("Made {rejected} again as {write}. It is sent on sync."),
    )
}

pub fn dismiss(device: &Device, mut ids: Vec<WriteId>, all: bool, output: Output) -> Result<()> {
    if all {
        let failed = device.query(
            "SELECT id FROM circlestore_outbox WHERE state IN ('lost', 'rejected', 'unknown')",
            &[],
        )?;
        ids = failed
            .rows
            .iter()
            .filter_map(|row| row[0].as_text()?.parse().ok())
            .collect();
    }
    for id in &ids {
        if !device.dismiss(*id)? {
            return Err(CommandFailure::UnknownItem(*id));
        }
    }
    output.reply(
        json!({ "dismissed": ids.len() }),
        format_args!("Dismissed {}.", counted(ids.len(), "item")),
    )
}
