//! Making a request safe to repeat.
//!
//! A caller that outlives the process holding the device, as one browser tab outlives another,
//! cannot tell whether its last request was committed. So a receipt goes into the same transaction
//! as the outbox item, and the next process to hold the device answers from that. A caller has one
//! request under way at a time, and one receipt.
//!
//! A repeated answer may need a code, or rows of a circle that is purged later. So the receipt's note
//! is encrypted with a secret that only the caller keeps.

use std::sync::Arc;

use circlestore_protocol::WriteId;
use parking_lot::Mutex;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::{
    Device, Result,
    storage::{Durability, Sql},
};

const PREFIX: &str = "receipt for ";

/// Names one request of one caller.
#[derive(Debug, Deserialize)]
pub struct Ticket {
    caller: String,
    /// Differs from that of the caller's earlier requests.
    request: u64,
    /// Random, and the same only when this request is repeated.
    secret: String,
    #[serde(skip)]
    note: Mutex<String>,
}

impl Ticket {
    /// Sets what else a repeated answer needs. Call it before the request commits.
    pub fn set_note(&self, note: String) {
        *self.note.lock() = note;
    }

    /// Encrypts or decrypts a note.
    fn mask(&self, note: &[u8]) -> Vec<u8> {
        let mut masked = vec![0; note.len()];
        let mut hasher = blake3::Hasher::new_derive_key("circlestore receipt note");
        let mut stream = hasher.update(self.secret.as_bytes()).finalize_xof();
        stream.fill(&mut masked);
        masked
            .iter_mut()
            .zip(note)
            .for_each(|(it, byte)| *it ^= byte);
        masked
    }
}

/// Proof that a request was committed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Receipt {
    request: u64,
    /// The last outbox item that it made, unless it changed only what is local.
    pub id: Option<WriteId>,
    /// The ticket's note. It is stored encrypted.
    pub note: Vec<u8>,
}

impl Device {
    /// A handle whose commits leave a receipt for the ticket.
    pub fn with_ticket(&self, ticket: Ticket) -> Self {
        let mut handle = self.clone();
        handle.1.ticket = Some(Arc::new(ticket));
        handle
    }

    /// The receipt, if the ticket's request was committed and is its caller's latest.
    pub fn receipt(&self, ticket: &Ticket) -> Result<Option<Receipt>> {
        let receipt: Option<Receipt> = self
            .lock()
            .read(|database| database.get(&[PREFIX, &ticket.caller].concat()))?;
        let receipt = receipt.filter(|receipt| receipt.request == ticket.request);
        Ok(receipt.map(|it| Receipt {
            note: ticket.mask(&it.note),
            ..it
        }))
    }

    /// As [`Ticket::set_note`], if this handle has a ticket.
    pub(crate) fn note_in_receipt(&self, note: impl FnOnce() -> String) {
        if let Some(ticket) = &self.1.ticket {
            ticket.set_note(note());
        }
    }

    /// Drops the receipts of all callers but these.
    pub fn keep_receipts_of(&self, callers: &[String]) -> Result<()> {
        let sql = "DELETE FROM circlestore__meta
                   WHERE name GLOB ?1 || '*' AND name NOT IN (SELECT ?1 || value FROM json_each(?2))";
        let callers = serde_json::Value::from(callers).to_string();
        self.lock().write(Durability::Recomputable, |database| {
            database.run(sql, (PREFIX, callers)).map(drop)
        })
    }
}

pub(crate) fn leave_receipt(
    connection: &Connection,
    ticket: Option<&Ticket>,
    id: Option<WriteId>,
) -> Result<()> {
    let Some(ticket) = ticket else {
        return Ok(());
    };
    let (request, note) = (ticket.request, ticket.mask(ticket.note.lock().as_bytes()));
    connection.put(
        &[PREFIX, &ticket.caller].concat(),
        &Receipt { request, id, note },
    )
}
