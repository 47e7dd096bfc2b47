//! Taking in the pieces of a large write.

use std::sync::Arc;

use circlestore_protocol::{
    DeviceId, Submission, UploadId, UploadedWrite, limits,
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
        if upload.length as usize > limits::ENTRY_BYTES {
            return Err(CloseReason::BadMessage);
        }
        let mut current = self.0.lock();
        current.take_if(|it| it.id != upload);
        let open = || log.context().uploads().open((log.id(), device), upload);
        let bytes = current.get_or_insert_with(open).add(offset, piece);
        let bytes = bytes.ok_or(CloseReason::BadMessage)?;
        Ok(ToDevice::Received { upload, bytes })
    }

    /// Puts the upload back into its write.
    pub fn finish(&self, write: UploadedWrite) -> Result<Submission, CloseReason> {
        let upload = self.0.lock().take().ok_or(CloseReason::BadMessage)?;
        write.join(upload.bytes()).ok_or_else(|| {
            upload.discard();
            CloseReason::BadMessage
        })
    }
}
