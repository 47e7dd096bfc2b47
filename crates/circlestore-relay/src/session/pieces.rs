//! Taking in the pieces of a large write, or of the wraps for a new device or code.

use std::sync::Arc;

use circlestore_protocol::{
    DeviceId, Submission, UploadId, UploadedWrite,
    file::Claim,
    limits,
    message::{CloseReason, ToDevice},
};
use parking_lot::Mutex;

use crate::{context::kept_uploads::Upload, log::StoreLog};

/// The upload that a session is receiving.
#[derive(Default)]
pub(super) struct IncomingUpload(Mutex<Option<Arc<Upload>>>);

impl IncomingUpload {
    /// Returns the answer.
    pub fn add(
        &self,
        (log, device): (&StoreLog, DeviceId),
        upload: UploadId,
        offset: u32,
        piece: &[u8],
    ) -> Result<ToDevice, CloseReason> {
        let mut current = self.0.lock();
        current.take_if(|it| it.id != upload);
        if current.is_none() && !has_room(log, device, upload.length as usize) {
            return Err(CloseReason::BadMessage);
        }
        let open = || log.context().uploads().open((log.id(), device), upload);
        let bytes = current.get_or_insert_with(open).add(offset, piece);
        let bytes = bytes.ok_or(CloseReason::BadMessage)?;
        Ok(ToDevice::Received { upload, bytes })
    }

    /// Puts the upload back into its write, and returns that with the claims that came too.
    pub fn finish(&self, write: UploadedWrite) -> Result<(Submission, Vec<Claim>), CloseReason> {
        let upload = self.0.lock().take().ok_or(CloseReason::BadMessage)?;
        write.join(upload.bytes()).ok_or_else(|| {
            upload.discard();
            CloseReason::BadMessage
        })
    }
}

/// Only a user with very many circles has cause to make a session hold more than an entry and its claims. A claim takes
/// under half as much as the reference in the entry.
fn has_room(log: &StoreLog, device: DeviceId, bytes: usize) -> bool {
    /// More than a wrap takes, with its line in a code's list.
    const BYTES_A_CIRCLE: usize = 256;
    bytes <= limits::ENTRY_BYTES + limits::WRITE_BYTES / 2 || {
        let view = log.view();
        let rosters = view.state.rosters();
        let circles =
            (rosters.store().principal(device)).map_or(0, |it| rosters.circles_in_sight(it.user));
        bytes <= limits::WRAPS_BYTES.min(circles * BYTES_A_CIRCLE)
    }
}
