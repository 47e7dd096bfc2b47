//! Where a column's values come from.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use circlestore::{Value, schema::Table};
use rand::{RngExt, seq::IndexedRandom};
use serde::Deserialize;

use super::{
    Action, Data, Draws, Edit, Occasion, draws,
    visits::{Field, Visit},
    words,
    write::value_columns,
};

/// When the first rows were made, and when a run starts, as their keys tell it.
const FIRST_ROWS_MS: u64 = 1_700_000_000_000;
pub const RUN_MS: u64 = 1_790_000_000_000;
/// The time between two first rows, as their columns tell it.
const FIRST_ROWS_APART_MS: u64 = 317_000;
const SURNAMES: u64 = 20_000;
/// Writes this close in time compete for one contended value.
const CONTENTION_MS: u64 = 250;
/// A prime above any table's size. Multiplying by it spreads the popular rows over the whole table.
const SCATTER: u128 = 2_305_843_009_213_693_951;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// Text that no other row has, unless it is contended.
    Unique,
    /// Random words, with the least and the most bytes.
    Text([usize; 2]),
    Integer([i64; 2]),
    Real([f64; 2]),
    OneOf(Vec<String>),
    /// The key of one of this table's first rows.
    Row(String),
    /// Sentences, with about the least and the most bytes.
    Prose([usize; 2]),
    /// A first name and a surname.
    Person,
    /// One of these texts, and then a number that no other row of the audience has.
    Numbered(Vec<String>),
    /// A measurement with one decimal, from the least to the most tenths.
    Tenths([i32; 2]),
    /// The time of the write, to the second.
    Now,
    /// The same with microseconds, which tell the writes of one second apart.
    Instant,
    /// Something of the visit that the row is, or is about. It needs `data.schedule`.
    Visit(Field),
}

impl Source {
    pub fn check(&self, data: &Data) -> Result<()> {
        let has_values = match self {
            Self::Unique | Self::Person | Self::Now | Self::Instant => true,
            Self::Visit(_) => data.schedule.is_some(),
            Self::Tenths([least, most]) => least <= most,
            Self::Text([least, most]) | Self::Prose([least, most]) => least <= most,
            Self::Integer([least, most]) => least <= most,
            Self::Real([least, most]) => least <= most,
            Self::OneOf(choices) | Self::Numbered(choices) => !choices.is_empty(),
            Self::Row(table) => data
                .description
                .tables
                .get(table)
                .is_some_and(|it| it.rows + it.rows_per_circle > 0),
        };
        ensure!(has_values, "{self:?} has no value to give");
        Ok(())
    }
}

/// The draws for one write, or for one of the first rows.
pub struct Drawing<'a> {
    data: &'a Data,
    pub draws: Draws,
    occasion: Option<Occasion>,
    /// The number of the first row, or of the row within its write.
    row: u64,
    /// Only a workload with a schedule has one.
    subject: Option<Subject>,
}

/// What a write or a row is about.
#[derive(Clone, Copy)]
struct Subject {
    /// Without one, a row refers to any patient.
    patient: Option<u64>,
    /// The visit as it is, and as it would be if the edit booked it anew.
    visit: Visit,
    booking: Visit,
    bookings_made: u64,
}

impl Subject {
    fn new(patient: Option<u64>, visit: Visit) -> Self {
        Self {
            patient,
            visit,
            booking: visit,
            bookings_made: 0,
        }
    }
}

impl<'a> Drawing<'a> {
    pub fn for_write(data: &'a Data, occasion: Occasion) -> Self {
        let mut draws = draws(data.seed, "write", occasion.serial);
        let subject = data.schedule.map(|schedule| {
            let patient = schedule.patient_of(occasion, &mut draws);
            let row = schedule.open_visit(patient, &mut draws);
            Subject::new(Some(patient), schedule.first_visit(row))
        });
        Self {
            data,
            draws,
            occasion: Some(occasion),
            row: 0,
            subject,
        }
    }

    pub fn first_row(data: &'a Data, table: &Table, circle: Option<u32>, row: u64) -> Edit {
        let mut draws = first_row_draws(data, table, circle, row);
        let key = key(data, FIRST_ROWS_MS + row, &mut draws);
        let subject = data.schedule.map(|schedule| {
            let visit = schedule.first_visit(row);
            let patient = circle.map(|circle| schedule.patient_in(circle, &mut draws));
            Subject::new(
                patient.or(holds_visits(data, table).then_some(visit.patient)),
                visit,
            )
        });
        Self {
            data,
            draws,
            occasion: None,
            row,
            subject,
        }
        .with_key(Action::Insert, table, circle, &[], key)
    }

    /// An insert of a new row, or a change to one of the first rows.
    pub fn edit(
        &mut self,
        action: Action,
        table: &Table,
        circle: Option<u32>,
        columns: &[String],
    ) -> Edit {
        if holds_visits(self.data, table)
            && let Some((schedule, occasion)) = self.data.schedule.zip(self.occasion)
            && let Some(subject) = &mut self.subject
        {
            subject.booking = schedule.booked_by(occasion.serial, subject.bookings_made);
            subject.bookings_made += 1;
        }
        let key = match action {
            Action::Insert => key(
                self.data,
                RUN_MS + self.occasion.map_or(0, |it| it.at_ms),
                &mut self.draws,
            ),
            Action::Update | Action::Delete => self.existing_key(table, circle),
        };
        let edit = self.with_key(action, table, circle, columns, key);
        self.row += 1;
        edit
    }

    fn with_key(
        &mut self,
        action: Action,
        table: &Table,
        circle: Option<u32>,
        columns: &[String],
        key: String,
    ) -> Edit {
        let sources = &self.data.description.tables[&table.name].columns;
        let name = |id: usize| &table.columns[id].name;
        let values = value_columns(table)
            .filter(|id| action == Action::Insert || columns.contains(name(*id)))
            .map(|id| (id, self.value(&sources[name(id)], action, circle)))
            .collect();
        Edit {
            action,
            table: table.id,
            circle,
            key,
            values,
        }
    }

    fn value(&mut self, source: &Source, action: Action, circle: Option<u32>) -> Value {
        match source {
            Source::Unique => self.unique().into(),
            Source::Text([least, most]) => {
                let length = self.draws.random_range(*least..=*most);
                let letters = b"eeeetttaaooiinnsshrrddllcumwfgypbvk      ";
                let letter = |_| letters[self.draws.random_range(0..letters.len())] as char;
                (0..length).map(letter).collect::<String>().into()
            }
            Source::Integer([least, most]) => self.draws.random_range(*least..=*most).into(),
            Source::Real([least, most]) => self.draws.random_range(*least..=*most).into(),
            Source::OneOf(choices) => choices.choose(&mut self.draws).cloned().into(),
            Source::Row(name) => {
                let parent = self.data.table(name);
                let circle = circle.filter(|_| self.data.first_rows(parent, circle) > 0);
                self.existing_key(parent, circle).into()
            }
            Source::Prose([least, most]) => {
                words::prose(self.draws.random_range(*least..=*most), &mut self.draws).into()
            }
            Source::Person => words::person(self.draws.random_range(0..SURNAMES)).into(),
            Source::Numbered(texts) => {
                let (text, row) = (
                    texts.choose(&mut self.draws).expect("it was checked"),
                    self.row,
                );
                match self.occasion {
                    Some(occasion) => format!("{text}{:07}-{row}", occasion.serial).into(),
                    None => format!("{text}{row:07}").into(),
                }
            }
            Source::Tenths([least, most]) => {
                (f64::from(self.draws.random_range(*least..=*most)) / 10.0).into()
            }
            Source::Now => time(self.now_ms()).into(),
            Source::Instant => {
                let serial = self.occasion.map_or(0, |it| it.serial);
                let micros = (u128::from(serial) * SCATTER + u128::from(self.row)) % 1_000_000;
                format!("{}.{micros:06}", time(self.now_ms())).into()
            }
            Source::Visit(field) => self.of_visit(*field, action),
        }
    }

    fn now_ms(&self) -> u64 {
        let of_write = self.occasion.map(|occasion| RUN_MS + occasion.at_ms);
        of_write.unwrap_or(FIRST_ROWS_MS + self.row * FIRST_ROWS_APART_MS)
    }

    /// An update of the start or the carer moves the visit. One of the rest records how it went.
    fn of_visit(&mut self, field: Field, action: Action) -> Value {
        let Subject { visit, booking, .. } = self.subject.expect("it was checked");
        match (field, action) {
            (Field::Start, _) => time(booking.starts_unix_ms).into(),
            (Field::Carer, _) => words::person(booking.carer).into(),
            (Field::Minutes, Action::Insert) => booking.planned_minutes.into(),
            (Field::Minutes, _) => {
                (visit.planned_minutes + self.draws.random_range(-10..=15)).into()
            }
            (Field::Status, Action::Insert) if booking.starts_unix_ms > RUN_MS => "planned".into(),
            (Field::Status, _) if self.draws.random_ratio(1, 20) => "missed".into(),
            (Field::Status, _) => "done".into(),
        }
    }

    fn unique(&mut self) -> String {
        let (contends, fresh) = (self.draws.random::<f64>(), self.draws.random::<u64>());
        match self
            .occasion
            .filter(|it| it.may_contend && contends < self.data.description.contended)
        {
            Some(occasion) => format!("contended-{}", occasion.at_ms / CONTENTION_MS),
            None => format!("{fresh:016x}"),
        }
    }

    fn existing_key(&mut self, table: &Table, circle: Option<u32>) -> String {
        let row = self.row_of_subject(table);
        let row = row.unwrap_or_else(|| self.any_row(table, circle));
        key(
            self.data,
            FIRST_ROWS_MS + row,
            &mut first_row_draws(self.data, table, circle, row),
        )
    }

    /// The patient's own row, or one of that patient's visits, if the table holds either.
    fn row_of_subject(&mut self, table: &Table) -> Option<u64> {
        let (patient, schedule) = (self.subject?.patient?, self.data.schedule?);
        if self.data.description.schedule.as_ref()?.patients == table.name {
            return Some(patient);
        }
        holds_visits(self.data, table).then(|| schedule.open_visit(patient, &mut self.draws))
    }

    fn any_row(&mut self, table: &Table, circle: Option<u32>) -> u64 {
        let count = self.data.first_rows(table, circle).max(1);
        let rank = match self.occasion {
            Some(_) => self.data.description.row_skew.pick(count, &mut self.draws),
            None => self.draws.random_range(0..count),
        };
        (u128::from(rank) * SCATTER % u128::from(count)) as u64
    }
}

fn holds_visits(data: &Data, table: &Table) -> bool {
    let tables = data.description.schedule.as_ref();
    tables.is_some_and(|it| it.visits == table.name)
}

/// As SQLite's `CURRENT_TIMESTAMP` writes it.
fn time(unix_ms: u64) -> String {
    let text = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms));
    text.to_string().trim_end_matches('Z').replace('T', " ")
}

fn first_row_draws(data: &Data, table: &Table, circle: Option<u32>, row: u64) -> Draws {
    draws(
        data.seed,
        &table.name,
        (circle.map_or(0, |circle| u64::from(circle) + 1) << 40) | row,
    )
}

/// Whether a key was made after all of the first rows'.
pub fn is_of_the_run(key: &str) -> bool {
    let unix_ms = uuid::Uuid::try_parse(key).map_or(0, |uuid| uuid.as_u128() >> 80);
    unix_ms > u128::from(FIRST_ROWS_MS) + u128::from(u32::MAX)
}

fn key(data: &Data, unix_ms: u64, draws: &mut Draws) -> String {
    let mut bits: [u8; 10] = draws.random();
    if data.schedule.is_some() {
        // A device's `uuid7()` has a counter here, which is 0 for a millisecond's first key.
        bits[..2].fill(0);
    }
    uuid::Builder::from_unix_timestamp_millis(unix_ms, &bits)
        .into_uuid()
        .to_string()
}
