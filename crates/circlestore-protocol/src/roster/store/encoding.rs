//! The store's roster as bytes, in snapshots and in a relay's state. Snapshots sign its hash, so a roster of
//! format 5 must keep its bytes. From format 6 on, more fields follow.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeTuple,
};

use super::StoreRoster;

/// The encoding writes no length for a tuple.
const MOST_FIELDS: usize = 5;

/// The fields that every format has.
#[derive(Serialize)]
struct CommonFields<'a>(#[serde(serialize_with = "StoreRoster::serialize")] &'a StoreRoster);

#[derive(Deserialize)]
struct ReadCommonFields(#[serde(deserialize_with = "StoreRoster::deserialize")] StoreRoster);

impl Serialize for StoreRoster {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rules = self.rules();
        let mut fields = serializer.serialize_tuple(MOST_FIELDS)?;
        fields.serialize_element(&CommonFields(self))?;
        if rules.migrations_are_chained {
            fields.serialize_element(&self.migrations)?;
        }
        if rules.proposals_suspend {
            fields.serialize_element(&self.consent.suspensions)?;
        }
        if rules.invites_are_marked {
            fields.serialize_element(&self.invite_marks)?;
        }
        if rules.departures_await_shown_keys {
            fields.serialize_element(&(&self.provisionals, &self.seniority))?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for StoreRoster {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MOST_FIELDS, Fields)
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
        if roster.rules().invites_are_marked {
            roster.invite_marks = fields.next_element()?.ok_or_else(|| missing(3))?;
        }
        if roster.rules().departures_await_shown_keys {
            (roster.provisionals, roster.seniority) =
                fields.next_element()?.ok_or_else(|| missing(4))?;
        }
        Ok(roster)
    }
}
