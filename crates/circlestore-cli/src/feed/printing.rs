//! Printing a consumer's batches. Nothing here acknowledges one.

use circlestore::{Device, FeedBatch, FeedChange, FeedCursor, FeedQuery, FeedTable};
use serde_json::{Value, json};

use super::following::{FeedFollower, Step};
use crate::{
    CommandFailure, Output, Result,
    output::{print_piece, printable},
    signals::StopSignal,
};

struct Reader<'a> {
    device: &'a Device,
    name: &'a str,
    after: Option<FeedCursor>,
    left: usize,
}

impl<'a> Reader<'a> {
    fn new(device: &'a Device, name: &'a str, limit: usize) -> Self {
        Self {
            device,
            name,
            after: None,
            left: limit,
        }
    }

    fn step(&mut self, print: impl FnMut(&FeedBatch) -> Result<()>) -> Result<Step> {
        let query = FeedQuery {
            after: self.after,
            limit: Some(self.left),
        };
        let page = self.device.feed(self.name, query)?;
        page.batches.iter().try_for_each(print)?;
        self.after = page.batches.last().map(|it| it.cursor).or(self.after);
        self.left -= page.batches.len();
        Ok(match (self.left, page.more) {
            (0, _) => Step::Done,
            (_, true) => Step::More,
            (_, false) => Step::CaughtUp,
        })
    }
}

/// The one JSON value is printed in pieces, since it may hold every row.
pub fn list(device: &Device, name: &str, limit: usize, output: Output) -> Result<()> {
    let (mut reader, mut is_first) = (Reader::new(device, name, limit), true);
    let mut print = |batch: &FeedBatch| {
        let lead = if std::mem::take(&mut is_first) {
            r#"{"batches":["#
        } else {
            ","
        };
        match output.json {
            true => print_piece(format_args!("{lead}{}", to_json(batch))),
            false => output.text(describe(batch)),
        }
    };
    let mut step = Ok(Step::More);
    while let Ok(Step::More) = step {
        step = reader.step(&mut print);
    }
    match step {
        // The value has been begun, so the failure's fields go inside it.
        Err(failure) if output.json && reader.after.is_some() => {
            print_piece(format_args!("],{}\n", &failure.to_json().to_string()[1..]))?;
            return Err(CommandFailure::AfterReply(Box::new(failure)));
        }
        step => step?,
    };
    match reader.after {
        None => output.reply(json!({ "batches": [] }), "No batches."),
        Some(_) if output.json => print_piece("]}\n"),
        Some(cursor) => {
            output.hint(format_args!(
                "These come again until you pass --ack {cursor}"
            ));
            Ok(())
        }
    }
}

pub fn follow(
    device: &Device,
    name: &str,
    limit: usize,
    timeout: Option<std::time::Duration>,
    output: Output,
) -> Result<()> {
    let mut reader = Reader::new(device, name, limit);
    let print = |batch: &FeedBatch| match output.json {
        true => output.json(&to_json(batch)),
        false => output.text(describe(batch)),
    };
    let stop = StopSignal::after(timeout)?;
    FeedFollower::start(device, name, stop, output)?.run(device, || reader.step(print))
}

fn to_json(batch: &FeedBatch) -> Value {
    let change = |it: &FeedChange| {
        json!({
            "audience": it.audience.to_string(),
            "table": it.table.name,
            "change": it.name(),
            "before": it.before.as_deref().map(|row| object(&it.table, row)),
            "after": it.after.as_deref().map(|row| object(&it.table, row)),
        })
    };
    let mut json = json!({
        "cursor": batch.cursor.to_string(),
        "kind": batch.kind.name(),
        "position": batch.position.0,
    });
    if let Some((id, author)) = batch.kind.write() {
        json["write"] = id.to_string().into();
        json["author"] = author.to_string().into();
    } else if let Some(audience) = batch.kind.audience() {
        json["audience"] = audience.to_string().into();
        json["partial"] = batch.kind.is_partial().into();
    } else {
        json["tables"] = batch.tables.iter().map(|it| table_to_json(it)).collect();
    }
    if batch.has_erased_changes {
        json["erased"] = true.into();
    }
    json["changes"] = batch.changes.iter().map(change).collect();
    json
}

fn table_to_json(table: &FeedTable) -> Value {
    let columns = table.columns.iter().map(|it| {
        json!({
            "id": it.id,
            "name": it.name,
            "declared_type": it.declared_type,
            "key": it.is_key,
            "earlier": it.earlier_value.to_json(),
        })
    });
    json!({ "id": table.id, "name": table.name, "columns": Value::from_iter(columns) })
}

fn object(table: &FeedTable, row: &[circlestore::Value]) -> Value {
    let names = table.columns.iter().map(|it| it.name.clone());
    names.zip(row.iter().map(|it| it.to_json())).collect()
}

fn describe(batch: &FeedBatch) -> String {
    let mut text = format!("{} {}", batch.cursor, batch.kind.name());
    text.extend(batch.kind.audience().map(|it| format!(" {it}")));
    text.extend(batch.kind.write().map(|(id, _)| format!(" {id}")));
    text.extend(batch.tables.iter().map(|it| format!(" {}", it.name)));
    for change in &batch.changes {
        let rows = change.before.iter().chain(&change.after);
        let rows = Vec::from_iter(rows.map(|row| object(&change.table, row).to_string()));
        text += &format!(
            "\n  {} {} {}",
            change.name(),
            change.table.name,
            rows.join(" → ")
        );
    }
    printable(&text)
}
