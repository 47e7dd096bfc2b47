//! A batch as etcd holds it.
//!
//! In format 5 it is a list of records, each with the tip of the one before. In format 6 only the
//! first tip is written, which leaves more of etcd's bounded room for writes. That form starts with
//! a zero, which the older never does, since no batch is empty. So the two can lie side by side.

use std::{borrow::Cow, sync::Arc};

use circlestore_protocol::{DeviceId, Entry, Extended, Position};
use circlestore_relay::{
    engine::Batch,
    record::{FiledWrap, FullRecord, LogHash, Record, RecordNote, Tip},
};
use etcd_client::KeyValue;
use serde::{Deserialize, Serialize};

use crate::{
    etcd::{pack, unpack},
    fault::Fault,
};

/// A [`FullRecord`] without its `previous`.
#[derive(Serialize, Deserialize)]
struct Following<'a> {
    priors: Cow<'a, [Position]>,
    ends: Cow<'a, [DeviceId]>,
    saved_at: Extended<Cow<'a, RecordNote>>,
    entry: Cow<'a, Entry>,
    link: LogHash,
    wraps: Cow<'a, [FiledWrap]>,
}

pub(super) fn pack_batch(batch: &Batch, format: i64) -> Vec<u8> {
    let is_chained = batch.is_sorted_by(|one, next| one.record.tip() == next.record.previous);
    let Some(first) = batch.first().filter(|_| format >= 6 && is_chained) else {
        return pack(batch);
    };
    let records = batch.iter().map(|full| Following {
        priors: Cow::Borrowed(&full.record.priors),
        ends: Cow::Borrowed(&full.record.ends),
        saved_at: Extended(
            full.record.saved_at,
            full.record.note.as_deref().map(Cow::Borrowed),
        ),
        entry: Cow::Borrowed(&full.record.entry),
        link: full.record.link,
        wraps: Cow::Borrowed(&full.wraps),
    });
    pack(&(0u8, first.record.previous, Vec::from_iter(records)))
}

pub(super) fn unpack_batch(kept: &KeyValue) -> Result<Batch, Fault> {
    if kept.value().first() != Some(&0) {
        return unpack(kept);
    }
    let (_, mut previous, records): (u8, Tip, Vec<Following<'_>>) = unpack(kept)?;
    let complete = |it: Following<'_>| {
        let record = Record {
            previous,
            priors: it.priors.into_owned(),
            ends: it.ends.into_owned(),
            saved_at: it.saved_at.0,
            note: it.saved_at.1.map(|note| note.into_owned().into()),
            entry: it.entry.into_owned(),
            link: it.link,
        };
        previous = record.tip();
        let wraps = it.wraps.into_owned();
        Arc::new(FullRecord { record, wraps })
    };
    Ok(records.into_iter().map(complete).collect())
}
