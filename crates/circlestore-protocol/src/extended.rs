//! Adding a value to a stored type without changing the bytes of those that lack it.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

/// No extended number is this large by itself.
const ESCAPE: u64 = u64::MAX;

/// A number that has always been encoded, with a later addition. Without the addition, it has the
/// bytes of the number alone.
///
/// ```
/// use circlestore_protocol::{Extended, codec::{decode, encode}};
///
/// assert_eq!(encode(&Extended::<bool>(7, None)), encode(&7_u64));
/// assert_eq!(decode(&encode(&Extended(7, Some(true)))), Ok(Extended(7, Some(true))));
/// ```
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Extended<T>(pub u64, pub Option<T>);

impl<T: Serialize> Serialize for Extended<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self(number, None) if *number != ESCAPE => (number,).serialize(serializer),
            Self(number, addition) => (ESCAPE, (number, addition)).serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Extended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Fields(PhantomData))
    }
}

struct Fields<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
    type Value = Extended<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a number, and perhaps an addition")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let missing = |index| A::Error::invalid_length(index, &self);
        let (number, addition) = match fields.next_element()?.ok_or_else(|| missing(0))? {
            ESCAPE => fields.next_element()?.ok_or_else(|| missing(1))?,
            number => (number, None),
        };
        Ok(Extended(number, addition))
    }
}
