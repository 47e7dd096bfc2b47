//! The rules that differ between store formats.
//!
//! A reader takes them from the store's format at the entry's position, so every reader reaches the same verdict and no
//! author can choose the rules that bind her. Only the newest format is written. A rule is false only while a log of
//! an earlier format is replayed.

use crate::StoreFormat;

/// Declares [`Rules`]. Each field is followed by the first format in which it holds.
macro_rules! rules {
    ($($(#[$doc:meta])+ $name:ident: $since:ident,)+) => {
        /// Which rules hold at one position of a store's log.
        ///
        /// ```
        /// use circlestore_protocol::StoreFormat;
        ///
        /// assert!(StoreFormat::NEWEST.rules().writes_name_the_stores_format);
        /// assert!(!StoreFormat::SIX.rules().writes_name_the_stores_format);
        /// ```
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        #[non_exhaustive]
        pub struct Rules {
            $($(#[$doc])+ pub $name: bool,)+
        }

        impl StoreFormat {
            /// The rules of this format.
            pub const fn rules(self) -> Rules {
                Rules {
                    $($name: self.0 >= Self::$since.0,)+
                }
            }
        }
    };
}

rules! {
    // Entries.
    /// A write must name the store's own format. Before, it could name any earlier one, and was judged by that.
    writes_name_the_stores_format: SEVEN,
    /// Any user may raise a store to this format. Before, only an admin could.
    any_user_raises: SEVEN,

    // Rosters.
    /// A store that has lost the end of its log goes on in a new term.
    logs_have_terms: SEVEN,

    // Migrations and late writes.
    /// A late write is converted by its writer. A reader follows only renames, added columns and drops.
    writers_convert_late_writes: SEVEN,
    /// A part of a write may end with further conditions, and say what its conflicts are to keep.
    parts_have_additions: SEVEN,

    // Deletes and undos.
    /// The fold files deleted rows, and an undo names them.
    deleted_rows_are_state: SEVEN,
}

impl Rules {
    /// Those by which everything is written.
    pub const NEWEST: Self = StoreFormat::NEWEST.rules();
}
