//! Handing entries to the connection in order, and a large write in pieces.
//!
//! Sent whole, such a write would fill the link for minutes. The acknowledgements that the relay needs would wait behind
//! it, the device would hear nothing, and each new connection would start it again. The relay answers each piece with how
//! much it has, which shows that it is alive, and lets the device skip what an earlier connection has sent.

use std::collections::VecDeque;

use bytes::Bytes;
use circlestore_protocol::{
    Position, Submission, UploadId, UploadedWrite, file::Claim, message::ToRelay,
};

use crate::sync::session::outgoing::Outgoing;

/// How many bytes of pieces may be unanswered: at first, at least and at most.
const FIRST_WINDOW: usize = 64 << 10;
const WINDOWS: (usize, usize) = (16 << 10, 1 << 20);
const PIECES_A_WINDOW: usize = 8;
/// The window shrinks while pieces take this much longer than the quickest did.
const TARGET_DELAY_MS: u64 = 500;

/// An entry, and what its `Submit` says beside it.
pub(super) struct Submit {
    pub attempt: u32,
    pub queued: bool,
    pub folded: Option<Position>,
    pub submission: Submission,
    /// Those that go with its upload.
    pub claims: Vec<Claim>,
}

struct Waiting {
    attempt: u32,
    /// The upload that must come before the message, and how far it has been sent.
    upload: Option<(UploadId, Bytes, usize)>,
    message: ToRelay,
}

struct Piece {
    attempt: u32,
    end: usize,
    bytes: usize,
    sent_at: u64,
}

pub(super) struct Uploads {
    waiting: VecDeque<Waiting>,
    /// The relay answers them in order.
    unanswered: VecDeque<Piece>,
    /// The pipeline's, when it last sent.
    attempt: u32,
    window: usize,
    quickest_ms: u64,
}

impl Default for Uploads {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            unanswered: VecDeque::new(),
            attempt: 0,
            window: FIRST_WINDOW,
            quickest_ms: u64::MAX,
        }
    }
}

impl Uploads {
    pub fn is_under_way(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub fn push(&mut self, submit: Submit) {
        let Submit {
            attempt,
            queued,
            folded,
            submission,
            claims,
        } = submit;
        let (upload, message) = if UploadedWrite::is_due_for(&submission) {
            let (write, bytes) = UploadedWrite::split(submission, &claims);
            let upload = (write.upload, bytes, 0);
            let message = ToRelay::SubmitUploaded {
                attempt,
                queued,
                folded,
                write,
            };
            (Some(upload), message)
        } else {
            let message = ToRelay::Submit {
                attempt,
                queued,
                folded,
                submission,
            };
            (None, message)
        };
        self.waiting.push_back(Waiting {
            attempt,
            upload,
            message,
        });
    }

    /// Sends what the window has room for. The relay would refuse what is left of an earlier `attempt`.
    pub fn release(&mut self, now_ms: u64, attempt: u32, outgoing: &mut Outgoing) {
        if std::mem::replace(&mut self.attempt, attempt) != attempt {
            self.waiting.retain(|it| it.attempt == attempt);
            // The relay may have the next upload already, and can say so only after a piece.
            self.window = self.window.min(FIRST_WINDOW);
        }
        while let Some(first) = self.waiting.front_mut() {
            if let Some((upload, bytes, sent)) = &mut first.upload
                && *sent < bytes.len()
            {
                if self.unanswered.iter().map(|it| it.bytes).sum::<usize>() >= self.window {
                    return;
                }
                let end = bytes.len().min(*sent + self.window / PIECES_A_WINDOW);
                outgoing.push(ToRelay::Piece {
                    upload: *upload,
                    offset: *sent as u32,
                    bytes: bytes.slice(*sent..end),
                });
                self.unanswered.push_back(Piece {
                    attempt,
                    end,
                    bytes: end - std::mem::replace(sent, end),
                    sent_at: now_ms,
                });
            } else if let Some(first) = self.waiting.pop_front() {
                outgoing.push(first.message);
            }
        }
    }

    /// The relay has answered a piece, and has so many bytes of its upload. Returns whether that piece was news to it.
    pub fn note_received(&mut self, now_ms: u64, id: UploadId, received: u32) -> bool {
        let Some(piece) = self.unanswered.pop_front() else {
            return false;
        };
        let took_ms = now_ms.saturating_sub(piece.sent_at);
        self.quickest_ms = self.quickest_ms.min(took_ms);
        let window = match took_ms - self.quickest_ms < TARGET_DELAY_MS {
            true => self.window + piece.bytes,
            false => self.window.saturating_sub(piece.bytes / 2),
        };
        self.window = window.clamp(WINDOWS.0, WINDOWS.1);
        // Since a piece of an earlier attempt, another upload may have taken its place on the relay.
        if let Some(first) = (self.waiting.front_mut()).filter(|it| it.attempt == piece.attempt)
            && let Some((upload, bytes, sent)) = &mut first.upload
            && *upload == id
        {
            *sent = bytes.len().min(received as usize).max(*sent);
        }
        received as usize == piece.end
    }
}
