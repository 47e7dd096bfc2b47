//! The text that one person hands another to enrol a device.

use std::{fmt, str::FromStr};

use data_encoding::{BASE64URL_NOPAD, Encoding, Specification};
use serde::{Deserialize, Serialize};

use self::BadCode::Garbled;
use crate::{
    KnownCircles, StoreId,
    codec::{decode, digest, encode, prefix},
};

/// A code's text starts with `cs`, its version and `_`.
const VERSION: u32 = 2;

/// Version 2, for paper keys, which are typed in by hand. It is Crockford's base 32: case does not
/// matter, letters that look like digits count as those, and hyphens and spaces are passed over.
fn typed_by_hand() -> Encoding {
    let mut base32 = Specification::new();
    base32.symbols = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".into();
    base32.translate.from = "abcdefghjkmnpqrstvwxyzIiLlOo".into();
    base32.translate.to = "ABCDEFGHJKMNPQRSTVWXYZ111100".into();
    base32.ignore = "- \t\r\n".into();
    base32.encoding().expect("no character is named twice")
}

/// The text is not a code that this library can use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadCode {
    /// It is no code, or only part of one.
    #[error(
        "this is not a Circlestore code, or part of it is missing; copy the whole code, which starts with cs and a digit"
    )]
    Garbled,
    /// It says that it has a later version.
    #[error("this code was made by a newer app; update this one, and the code will still work")]
    Newer,
}

/// Whose device a code enrols.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeKind {
    /// The first device of a new user. No other device acts for her.
    Invite,
    /// One more device of a user who has some already. Each of those reads all that she may read.
    Link,
    /// As a link, but it lasts until it is used, even if all her devices are revoked.
    PaperKey,
    /// The only device of a user who has lost her others. She is in no circle until its manager
    /// confirms her.
    Replacement,
}

impl CodeKind {
    /// The kind's public name, which a code's text starts with.
    pub fn name(self) -> &'static str {
        match self {
            Self::Invite => "invite",
            Self::Link => "link",
            Self::PaperKey => "paper",
            Self::Replacement => "replacement",
        }
    }
}

impl fmt::Display for CodeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A one-time code. It is a secret until it is used.
///
/// ```
/// # use circlestore_protocol::*;
/// let relays = vec!["wss://relay.example".into()];
/// let code = Code { kind: CodeKind::Link, store: StoreId([1; 16]), seed: [2; 32], relays, known: Default::default() };
/// let text = code.to_string();
/// assert!(text.starts_with("cs1_link_"));
/// assert!(text.replace("cs1_link_", "cs1_invite_").parse::<Code>() == Err(BadCode::Garbled));
/// assert!(text.parse() == Ok(code));
/// assert!(text[..text.len() - 1].parse::<Code>() == Err(BadCode::Garbled));
/// assert!("cs9_link_anything".parse::<Code>() == Err(BadCode::Newer));
/// ```
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code {
    /// What its maker says it is. A device joins only if the store's roster says the same.
    pub kind: CodeKind,
    /// The store, so that no relay can put another in its place.
    pub store: StoreId,
    /// The seed of the invite's [`crate::Identity`].
    pub seed: [u8; 32],
    /// Where the maker reaches the store.
    pub relays: Vec<String>,
    /// What a link's maker knew of her circles. It follows the checksum, unless it says nothing.
    #[serde(skip)]
    pub known: KnownCircles,
}

impl Code {
    fn checksum(&self) -> [u8; 4] {
        prefix(match self.known() {
            Some(known) => digest("code", &(self, known)),
            None => digest("code", self),
        })
    }

    fn known(&self) -> Option<&KnownCircles> {
        Some(&self.known).filter(|it| **it != KnownCircles::default())
    }
}

impl Code {
    /// Its id in the store's roster, by which it can be revoked.
    pub fn id(&self) -> crate::DeviceId {
        crate::Identity::from_seed(self.seed).id()
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = encode(&(self, self.checksum()));
        bytes.extend(self.known().into_iter().flat_map(encode));
        // The other kinds are copied, and often to an app that is older than their maker.
        if self.kind != CodeKind::PaperKey {
            return write!(f, "cs1_{}_{}", self.kind, BASE64URL_NOPAD.encode(&bytes));
        }
        let base32 = typed_by_hand();
        let groups: Vec<_> = bytes.chunks(5).map(|group| base32.encode(group)).collect();
        write!(f, "cs2_{}_{}", self.kind, groups.join("-"))
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Code")
            .field("kind", &self.kind)
            .field("store", &self.store)
            .finish_non_exhaustive()
    }
}

impl FromStr for Code {
    type Err = BadCode;

    fn from_str(text: &str) -> Result<Self, BadCode> {
        let text = text.trim().strip_prefix("cs").ok_or(Garbled)?;
        let (version, text) = text.split_once('_').ok_or(Garbled)?;
        let encoding = match version.parse::<u32>() {
            Ok(1) => BASE64URL_NOPAD,
            Ok(2) => typed_by_hand(),
            Ok(later) if later > VERSION => return Err(BadCode::Newer),
            Ok(_) | Err(_) => return Err(Garbled),
        };
        let (label, text) = text.split_once('_').ok_or(Garbled)?;
        let bytes = encoding.decode(text.as_bytes()).map_err(|_| Garbled)?;
        let ((mut code, checksum), rest): ((Self, [u8; 4]), _) =
            postcard::take_from_bytes(&bytes).map_err(|_| Garbled)?;
        if !rest.is_empty() {
            code.known = decode(rest).map_err(|_| Garbled)?;
        }
        if checksum == code.checksum() && label == code.kind.name() {
            Ok(code)
        } else {
            Err(Garbled)
        }
    }
}
