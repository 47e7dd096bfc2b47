//! Which files a device has shown that it holds, by sending every chunk of them in one session.
//!
//! Such a device may claim the file although it cannot fetch it, since a relay can give it nothing that it lacks.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{
    Hash,
    file::{FileId, hashes_in},
};

/// How many files are remembered. A device whose file has been forgotten sends it again.
const MOST_BEGUN: usize = 8;
const MOST_WHOLE: usize = 1024;

#[derive(Default)]
pub(super) struct ShownFiles {
    /// The files whose index has come, each with the chunks that have not.
    begun: VecDeque<(FileId, BTreeSet<Hash>)>,
    whole: VecDeque<FileId>,
}

impl ShownFiles {
    pub fn has_all_of(&self, file: FileId) -> bool {
        self.whole.contains(&file)
    }

    /// Returns whether the chunk is the file's index, or was awaited since that came.
    pub fn note(&mut self, file: FileId, hash: Hash, bytes: &[u8]) -> bool {
        if hash == file.index {
            return self.begin(file, hashes_in(bytes).collect());
        }
        let Some((_, awaited)) = self.begun.iter_mut().find(|it| it.0 == file) else {
            return false;
        };
        let was_awaited = awaited.remove(&hash);
        if awaited.is_empty() {
            self.begun.retain(|it| it.0 != file);
            self.whole.push_front(file);
            self.whole.truncate(MOST_WHOLE);
        }
        was_awaited
    }

    fn begin(&mut self, file: FileId, awaited: BTreeSet<Hash>) -> bool {
        if awaited.is_empty() {
            return false;
        }
        // An index that was refused comes again, behind some of its chunks.
        if self.begun.iter().all(|it| it.0 != file) {
            self.begun.push_front((file, awaited));
            self.begun.truncate(MOST_BEGUN);
        }
        true
    }
}
