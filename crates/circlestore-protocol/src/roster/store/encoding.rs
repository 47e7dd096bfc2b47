//! The store's roster as bytes, in snapshots and in a relay's state. Snapshots sign its hash, so a roster of
//! format 5 must keep its bytes. From format 6 on, more fields follow.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::StoreRoster;

/// The fields that every format has.
#[derive(Serialize)]
struct CommonFields<'a>(#[serde(serialize_with = "StoreRoster::serialize")] &'a StoreRoster);

#[derive(Deserialize)]
struct ReadCommonFields(#[serde(deserialize_with = "StoreRoster::deserialize")] StoreRoster);

impl Serialize for StoreRoster {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !self.rules().migrations_are_chained {
            (CommonFields(self),).serialize(serializer)
        } else if !self.rules().proposals_suspend {
            (CommonFields(self), &self.migrations).serialize(serializer)
        } else {
            (
                CommonFields(self),
                &self.migrations,
                &self.consent.suspensions,
            )
                .serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for StoreRoster {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = StoreRoster;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a store's roster")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<StoreRoster, A::Error> {
        let missing = |index| A::Error::invalid_length(index, &self);
        let ReadCommonFields(mut roster) = fields.next_element()?.ok_or_else(|| missing(0))?;
        if roster.rules().migrations_are_chained {
            roster.migrations = fields.next_element()?.ok_or_else(|| missing(1))?;
        }
        if roster.rules().proposals_suspend {
            roster.consent.suspensions = fields.next_element()?.ok_or_else(|| missing(2))?;
        }
        Ok(roster)
    }
}
