//! From format 6, what is sealed is first padded. A relay sees every length, and an exact one can
//! tell "yes" from "no", one drug from another, or whose name it is.

use crate::StoreFormat;

/// A padded length is a multiple of this.
const STEP: usize = 32;
/// Ends a part's body. Only zeros follow it.
const END: u8 = 0x80;
/// Fills a name. No UTF-8 text has this byte.
const NAME_PADDING: u8 = 0xff;

impl StoreFormat {
    /// What is sealed for a part with this body.
    ///
    /// ```
    /// # use circlestore_protocol::StoreFormat;
    /// let format = StoreFormat::SIX;
    /// assert_eq!(format.pad(b"yes").len(), format.pad(b"no").len());
    /// assert_eq!(format.unpad(format.pad(b"no")), Some(b"no".to_vec()));
    /// assert_eq!(format.unpad(b"no".to_vec()), None);
    /// assert_eq!(StoreFormat::FIRST.pad(b"no"), b"no");
    /// ```
    pub fn pad(self, body: &[u8]) -> Vec<u8> {
        let mut padded = body.to_vec();
        if self.rules().pads {
            padded.push(END);
            padded.resize(padded.len().next_multiple_of(STEP), 0);
        }
        padded
    }

    /// The body of a part that has been opened, unless it lacks the padding that it must have.
    pub fn unpad(self, mut opened: Vec<u8>) -> Option<Vec<u8>> {
        if self.rules().pads {
            let last = opened.iter().rposition(|byte| *byte != 0);
            opened.truncate(last.filter(|last| opened[*last] == END)?);
        }
        Some(opened)
    }

    /// What is sealed for a name.
    pub(crate) fn pad_name(self, name: &str) -> Vec<u8> {
        let mut padded = name.as_bytes().to_vec();
        if self.rules().pads {
            padded.resize(padded.len().next_multiple_of(STEP), NAME_PADDING);
        }
        padded
    }
}

/// A name of any format. No verdict depends on one.
pub(crate) fn unpad_name(mut opened: Vec<u8>) -> Vec<u8> {
    while opened.pop_if(|byte| *byte == NAME_PADDING).is_some() {}
    opened
}
