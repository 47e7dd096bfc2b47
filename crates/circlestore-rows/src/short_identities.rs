//! The bytes for the identities of an ordinary write: two for a change, three for a reference, and eight more for each
//! [`Born`] that is not the first.
//!
//! Each run of identities starts with a [`Head`]. The first head has its top bit set and a zero after it. That is a number
//! which is spelt too long, as no part from before format 9 starts.

use crate::{
    identity::{Born, Identities, Identity, IdentityList, NamedValue},
    part::{BadPart, take},
    schema::TableId,
    value::pack,
};

const MOST_PARENTS: usize = 3;
const TOP_BIT: u8 = 0x80;

/// The seven bits that start a run.
struct Head(u8);

impl Head {
    /// One of these three is in its two lowest bits, so it is never the zero of [`Identities::MARK`].
    const NO_BORN: u8 = 1;
    const FIRST_BORN: u8 = 2;
    const BORN_FOLLOWS: u8 = 3;
    /// The next two have the number of parents.
    const PARENT: u8 = 4;
    const LENGTH_FOLLOWS: u8 = 16;
    const RUN_FOLLOWS: u8 = 32;
    /// In the first run only: nothing but the part's reads follows its changes.
    const ONLY_READS: u8 = 64;

    fn has(&self, bit: u8) -> bool {
        self.0 & bit != 0
    }
}

impl Identities {
    /// Their short form, if they have one.
    pub(crate) fn in_short(&self, has_only_reads: bool) -> Option<Vec<u8>> {
        let runs = &self.changes.0;
        let fits =
            |(_, it): &(u32, Identity)| it.values.is_empty() && it.parents.len() <= MOST_PARENTS;
        if runs.is_empty() || !self.are_only_of_changes() || !runs.iter().all(fits) {
            return None;
        }
        let bit = |is_set: bool, bit: u8| if is_set { bit } else { 0 };
        let mut bytes = Vec::with_capacity(128);
        for (index, (length, identity)) in runs.iter().enumerate() {
            let born = match identity.born {
                None => Head::NO_BORN,
                Some(Born::FIRST) => Head::FIRST_BORN,
                Some(_) => Head::BORN_FOLLOWS,
            };
            let head = born
                | (identity.parents.len() as u8 * Head::PARENT)
                | bit(*length != 1, Head::LENGTH_FOLLOWS)
                | bit(index + 1 < runs.len(), Head::RUN_FOLLOWS);
            match index {
                0 => bytes.extend([head | bit(has_only_reads, Head::ONLY_READS) | TOP_BIT, 0]),
                _ => bytes.push(head),
            }
            if *length != 1 {
                bytes = pack(bytes, length);
            }
            bytes.extend(identity.born.and_then(bytes_of).into_iter().flatten());
            for parent in &identity.parents {
                let born = bytes_of(parent.born);
                let table = 2 * u32::from(parent.table.0) + u32::from(born.is_some());
                bytes = pack(bytes, &(table, parent.columns, parent.leads_to));
                bytes.extend(born.into_iter().flatten());
            }
        }
        Some(bytes)
    }

    /// The reverse, if the bytes start with a short form. The caller must check that they are its own encoding.
    pub(crate) fn take_short(bytes: &mut &[u8]) -> Result<Option<(Self, bool)>, BadPart> {
        let Some(&[first @ 0x81..=0xff, 0]) = bytes.first_chunk() else {
            return Ok(None);
        };
        *bytes = &bytes[2..];
        let (mut head, mut runs) = (Head(first), Vec::new());
        loop {
            let length = match head.has(Head::LENGTH_FOLLOWS) {
                true => take(bytes)?,
                false => 1,
            };
            let born = match head.0 % Head::PARENT {
                Head::NO_BORN => None,
                kind => Some(take_born(bytes, kind == Head::BORN_FOLLOWS)?),
            };
            let parents = (0..head.0 % Head::LENGTH_FOLLOWS / Head::PARENT).map(|_| {
                let (table, columns, leads_to): (u32, _, _) = take(bytes)?;
                Ok(NamedValue {
                    table: TableId((table / 2).try_into().or(Err(BadPart))?),
                    columns,
                    leads_to,
                    born: take_born(bytes, table % 2 == 1)?,
                })
            });
            let identity = Identity {
                born,
                values: Vec::new(),
                parents: parents.collect::<Result<_, _>>()?,
            };
            runs.push((length, identity));
            if !head.has(Head::RUN_FOLLOWS) {
                break;
            }
            head = Head(take(bytes)?);
        }
        let identities = Self {
            changes: IdentityList(runs),
            ..Self::default()
        };
        Ok(Some((identities, Head(first).has(Head::ONLY_READS))))
    }
}

fn bytes_of(born: Born) -> Option<[u8; 8]> {
    born.into()
}

fn take_born(bytes: &mut &[u8], is_sent: bool) -> Result<Born, BadPart> {
    let sent: Option<[u8; 8]> = is_sent.then(|| take(bytes)).transpose()?;
    Ok(sent.into())
}
