//! A member's periods. Nearly everyone has exactly one, which therefore takes no allocation.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use thin_vec::ThinVec;

use crate::Period;

/// It is encoded as a list.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Periods {
    One([Period; 1]),
    NoneOrSeveral(ThinVec<Period>),
}

impl Periods {
    pub fn push(&mut self, period: Period) {
        *self = Self::of(&[&self[..], &[period]].concat());
    }

    pub fn retain(&mut self, keeps: impl Fn(&Period) -> bool) {
        if !self.iter().all(&keeps) {
            *self = Self::of(&Vec::from_iter(self.iter().copied().filter(keeps)));
        }
    }

    fn of(periods: &[Period]) -> Self {
        if let [period] = periods {
            return Self::One([*period]);
        }
        let mut list = ThinVec::with_capacity(periods.len());
        list.extend_from_slice(periods);
        Self::NoneOrSeveral(list)
    }
}

impl Default for Periods {
    fn default() -> Self {
        Self::of(&[])
    }
}

impl Deref for Periods {
    type Target = [Period];

    fn deref(&self) -> &[Period] {
        match self {
            Self::One(period) => period,
            Self::NoneOrSeveral(periods) => periods,
        }
    }
}

impl DerefMut for Periods {
    fn deref_mut(&mut self) -> &mut [Period] {
        match self {
            Self::One(period) => period,
            Self::NoneOrSeveral(periods) => periods,
        }
    }
}

impl Serialize for Periods {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Periods {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(|periods| Self::of(&periods))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Position,
        codec::{decode, encode},
    };

    #[test]
    fn any_number_of_them_are_encoded_as_a_list() {
        let (mut periods, mut plain) = (Periods::default(), ThinVec::new());
        for from in 0..4 {
            assert_eq!(encode(&periods), encode(&plain));
            assert_eq!(decode(&encode(&plain)).ok(), Some(periods.clone()));
            periods.push(Period::starting(Position(from)));
            plain.push(Period::starting(Position(from)));
        }
        periods.retain(|period| period.from == Position(2));
        assert_eq!(periods, Periods::One([plain[2]]));
    }
}
