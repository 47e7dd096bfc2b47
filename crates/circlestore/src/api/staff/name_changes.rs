//! Whether an id that is listed under another name is still the same person's.
//!
//! Names cannot tell: "Ann Jones" may be "Ann Smith" after a wedding, or a new hire who was given her number. A wrong
//! guess would send the new hire's circles to Ann Smith's phone, so only the directory or its operator can say.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::UserId;

use super::names::name_key;
use crate::{
    Result,
    storage::{Database, Sql},
};

const KEY: &str = "changed names of the directory";

/// What shows that people have changed their names, by the directory's ids.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct NameChanges {
    /// The name that the directory says she had before.
    pub former_names: BTreeMap<String, String>,
    /// The operator says that these are the people who had their ids before.
    pub confirmed: BTreeSet<String>,
}

/// The changes that this device's runs have accepted, since the store goes on showing a person's first name.
#[derive(Debug, Default)]
pub(super) struct AcceptedNames(BTreeMap<UserId, String>);

impl AcceptedNames {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(Self(database.get(KEY)?.unwrap_or_default()))
    }

    pub fn save(&self, database: &Database) -> Result<()> {
        database.put(KEY, &self.0)
    }

    /// Whether the listed person is the user whom the store knows by `first_name`. If so, her new name is remembered.
    pub fn accept(
        &mut self,
        (user, first_name): (UserId, &str),
        (id, name): (&str, &str),
        changes: &NameChanges,
    ) -> bool {
        let latest = self.0.get(&user).map_or(first_name, String::as_str);
        let was_hers = |it: &str| [first_name, latest].map(name_key).contains(&name_key(it));
        if was_hers(name) {
            return true;
        }
        let is_shown = changes.confirmed.contains(id)
            || (changes.former_names.get(id)).is_some_and(|it| was_hers(it));
        if is_shown {
            self.0.insert(user, name.to_owned());
        }
        is_shown
    }
}
