//! The story's tables. They all have the same columns, and a seed draws each one's type of key.

use circlestore::Value;
use fastrand::Rng;

/// What follows a row's table and audience wherever the story reads it.
pub const COLUMNS: [&str; 9] = [
    "k", "k2", "token", "up", "up2", "up_stamp", "edit1", "edit2", "edit3",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyType {
    Integer,
    Text,
    Uuid,
    Blob,
    Untyped,
    Composite,
    NoCase,
    /// `k` is only unique, beside a primary key that the library makes.
    Unique,
}

pub struct Table {
    pub name: &'static str,
    pub key_type: KeyType,
    pub has_audience: bool,
    pub parent: Option<usize>,
    /// Whether its parent's delete takes it. Otherwise that nulls its reference.
    pub cascades: bool,
}

/// The one table of the store that circles' rows reference.
pub const WARD: usize = 0;

/// Tables that references connect. A story spends its writes on one set, so that they keep meeting.
pub const FAMILIES: [&[usize]; 5] = [
    &[0, 0, 1, 2],
    &[0, 0, 3, 4, 5],
    &[3, 3, 4],
    &[6, 6, 7, 8],
    &[0, 1, 2, 3, 4, 5, 6, 7, 8],
];

pub fn draw(rng: &mut Rng) -> Vec<Table> {
    use KeyType::*;
    let shapes = [
        ("ward", false, None, false),
        ("bed", false, Some(0), true),
        ("trolley", false, Some(0), false),
        ("chart", true, Some(0), true),
        ("dose", true, Some(3), true),
        ("visit", true, Some(0), false),
        ("shelf", false, None, false),
        ("box", false, Some(6), true),
        ("tag", false, Some(6), false),
    ];
    let types = [
        Integer, Text, Uuid, Blob, Untyped, Composite, NoCase, Unique,
    ];
    let table = |(name, has_audience, parent, cascades): (_, bool, _, _)| Table {
        name,
        key_type: types[rng.usize(..types.len() - usize::from(has_audience))],
        has_audience,
        parent,
        cascades,
    };
    shapes.map(table).into()
}

impl KeyType {
    fn declared(self) -> &'static str {
        match self {
            Self::Integer | Self::Composite => "INTEGER",
            Self::Text | Self::Uuid | Self::Unique => "TEXT",
            Self::Blob => "BLOB",
            Self::Untyped => "",
            Self::NoCase => "TEXT COLLATE NOCASE",
        }
    }

    /// The key's columns, which are `k…` in a row and `up…` in its child.
    pub fn columns(self, name: &str) -> String {
        match self {
            Self::Composite => format!("{name}, {name}2"),
            _ => name.to_owned(),
        }
    }

    /// One of a few keys, so that they are used again and again.
    pub fn any_key(self, rng: &mut Rng) -> Vec<Value> {
        let number = rng.u8(1..=3);
        match self {
            Self::Integer => vec![i64::from(number).into()],
            Self::Text | Self::Unique => vec![format!("k{number}").into()],
            Self::Uuid => vec![format!("01900000-0000-7000-8000-00000000000{number}").into()],
            Self::Blob => vec![Value::Blob(vec![0; usize::from(number) * 8 - 8])],
            Self::Untyped => {
                let spellings = [2.into(), "2".into(), Value::Blob(b"2".into()), 2.5.into()];
                vec![spellings[rng.usize(..spellings.len())].clone()]
            }
            Self::Composite => vec![rng.i64(1..=2).into(), rng.u8(1..=2).to_string().into()],
            Self::NoCase => vec![format!("{}{number}", ['k', 'K'][rng.usize(..2)]).into()],
        }
    }

    /// The same text for keys that the table takes for equal.
    pub fn spelling(self, key: &[Value]) -> String {
        match self {
            Self::NoCase => literals(key).to_lowercase(),
            _ => literals(key),
        }
    }
}

impl Table {
    pub fn definition(&self, name: &str, tables: &[Table]) -> String {
        let (own, key) = (self.key_type, self.key_type.columns("k"));
        let up = self.parent.map_or(own, |it| tables[it].key_type);
        let in_audience = |table: &Table| if table.has_audience { "audience, " } else { "" };
        let audience = match self.has_audience {
            true => "audience TEXT NOT NULL REFERENCES circlestore_audiences,",
            false => "",
        };
        let (made, keys) = match own {
            KeyType::Unique => (
                ", id TEXT PRIMARY KEY DEFAULT (uuid7())",
                ", UNIQUE (k)".to_owned(),
            ),
            KeyType::Uuid => (
                " DEFAULT (uuid7())",
                format!(", PRIMARY KEY ({}k)", in_audience(self)),
            ),
            _ => ("", format!(", PRIMARY KEY ({}{key})", in_audience(self))),
        };
        let reference = self.parent.map_or_else(String::new, |parent| {
            let (parent, scope) = (&tables[parent], in_audience(&tables[parent]));
            format!(
                ", FOREIGN KEY ({scope}{}) REFERENCES {} ({scope}{}) ON UPDATE CASCADE ON DELETE {}",
                up.columns("up"),
                parent.name,
                up.columns("k"),
                if self.cascades { "CASCADE" } else { "SET NULL" },
            )
        });
        format!(
            "CREATE TABLE {name} ({audience} k {} NOT NULL{made}, k2 TEXT, token TEXT NOT NULL, up {}, up2 TEXT, up_stamp TEXT,
               edit1 TEXT, edit2 TEXT, edit3 TEXT, spare INTEGER{keys}{reference});",
            own.declared(),
            up.declared(),
        )
    }

    /// Whether an insert may leave its key to the library.
    pub fn has_made_keys(&self) -> bool {
        self.key_type == KeyType::Uuid || self.key_type == KeyType::Integer && !self.has_audience
    }

    pub fn audience(&self) -> &'static str {
        if self.has_audience {
            "audience"
        } else {
            "'store'"
        }
    }
}

/// Every row of every table: the table's index, the audience, and the [`COLUMNS`].
pub fn all_rows(tables: &[Table]) -> String {
    let select = |(index, table): (usize, &Table)| {
        // A unary plus takes a column's affinity away, which the union would apply to the others' values.
        let (audience, columns) = (table.audience(), COLUMNS.join(", +"));
        format!("SELECT {index}, {audience}, +{columns} FROM {}", table.name)
    };
    Vec::from_iter(tables.iter().enumerate().map(select)).join(" UNION ALL ")
}

pub fn literals(values: &[Value]) -> String {
    let literal = |value: &Value| match value {
        Value::Text(text) => format!("'{text}'"),
        Value::Blob(bytes) => {
            let digits = String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
            format!("x'{digits}'")
        }
        other => other.to_json().to_string(),
    };
    Vec::from_iter(values.iter().map(literal)).join(", ")
}
