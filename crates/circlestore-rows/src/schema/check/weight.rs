//! Estimates how many bytes an expression can make and handle, from its text alone.
//!
//! One call of a function is one step to SQLite, and nothing can interrupt it. Yet `zeroblob(1e9)`
//! makes a gigabyte, each `hex` doubles it, and `instr` takes the product of two lengths. The
//! estimate takes every column to hold the same number of bytes, and errs on the high side. It
//! decides verdicts, so every device must compute the same numbers.

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::parse::statement::Statement;

/// The most that a number or a date takes as text.
const NUMBER: u64 = 32;
/// The same, where a format can ask for all the digits of a real.
const FORMATTED_NUMBER: u64 = 400;
/// What stands for a length that only the data can tell, as that of `zeroblob(x)`.
const UNKNOWN: u64 = 1 << 20;
/// SQLite refuses a longer pattern.
const PATTERN: u64 = 2000;
/// The size of column at which what grows with the row outweighs all else.
const LARGE: u64 = 1 << 20;

/// Upper bounds for one evaluation, in bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::schema) struct Weight {
    /// Of the result.
    pub size: u64,
    /// Of all that is read, compared and written on the way.
    pub work: u64,
    /// Of the longest value that is searched for in another.
    pub needle: u64,
}

/// An amount that is `fixed` bytes, and `passes` times the size of a column.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::schema) struct Linear {
    pub fixed: u64,
    pub passes: u64,
}

impl Linear {
    /// Fits it to an amount that depends on the size of columns. One that grows faster than they do
    /// comes out with a million passes or more.
    pub fn fit(amount: impl Fn(u64) -> u64) -> Self {
        Self {
            fixed: amount(0),
            passes: amount(LARGE) / LARGE,
        }
    }

    /// The work of a text in which every name is a stored column.
    pub fn work_of(text: Statement) -> Self {
        Self::fit(|bytes| Weight::with_columns_of(bytes, text).work)
    }

    pub fn is_within(self, limit: Self) -> bool {
        self.fixed <= limit.fixed && self.passes <= limit.passes
    }
}

/// Gives the weight of the column that has a lowercase name.
pub(in crate::schema) type Columns<'a> = &'a dyn Fn(&str) -> Weight;

impl Weight {
    /// That of a stored column or a literal.
    pub fn value(size: u64) -> Self {
        Self {
            size,
            work: size,
            needle: 0,
        }
    }

    pub fn with_columns_of(bytes: u64, text: Statement) -> Self {
        Self::of(text, &|_| Self::value(bytes))
    }

    /// The text may be a list of expressions, or whole statements. Its size is that of the largest.
    pub fn of(text: Statement, columns: Columns) -> Self {
        let (mut all, mut start, mut open_cases) = (Self::default(), 0, 0_usize);
        for (index, _) in text.depths().filter(|(_, depth)| *depth == 0) {
            match text.kind(index) {
                TK_CASE => open_cases += 1,
                // After a value it closes a CASE. Anywhere else it is a column's name.
                TK_END if index > 0 && ends_a_value(text, index - 1) => {
                    open_cases = open_cases.saturating_sub(1)
                }
                TK_COMMA | TK_AND | TK_OR | TK_SEMI if open_cases == 0 => {
                    all = all.or(Self::of_operands(text.slice(start..index), columns));
                    start = index + 1;
                }
                _ => {}
            }
        }
        all.or(Self::of_operands(
            text.slice(start..text.tokens.len()),
            columns,
        ))
    }

    /// Both are computed, and both are kept.
    pub fn and(self, other: Self) -> Self {
        Self {
            size: self.size.saturating_add(other.size),
            ..self.or(other)
        }
    }

    /// Both are computed, and one is kept.
    pub fn or(self, other: Self) -> Self {
        Self {
            size: self.size.max(other.size),
            work: self.work.saturating_add(other.work),
            needle: self.needle.max(other.needle),
        }
    }

    /// Operands with operators between them. No operator makes more than `||` does.
    fn of_operands(text: Statement, columns: Columns) -> Self {
        let (mut sum, mut index) = (Self::default(), 0);
        // How often the operators go over the operands, and the patterns' lengths, where known.
        let (mut passes, mut patterns) = (0_u64, Vec::new());
        while index < text.tokens.len() {
            let follows = |kind| index > 0 && text.is(index - 1, kind);
            match text.kind(index) {
                TK_CONCAT => passes += 1,
                TK_PTR => passes += 4,
                TK_LIKE_KW => patterns.push(literal_pattern(text.after(index))),
                _ => {}
            }
            let operand = match text.kind(index) {
                TK_LP => {
                    let inner = text.slice(index..text.tokens.len()).parenthesised();
                    let name = text.name(index.wrapping_sub(1).min(text.tokens.len()));
                    index += inner.tokens.len() + 1;
                    Self::of_call(&name.to_ascii_lowercase(), inner, columns)
                }
                _ if follows(TK_AS) || follows(TK_COLLATE) => Self::default(),
                // Anywhere else it is a column's name.
                TK_LIKE_KW
                    if ends_a_value(text, index.wrapping_sub(1 + usize::from(follows(TK_NOT)))) =>
                {
                    Self::default()
                }
                TK_STRING | TK_BLOB if !follows(TK_DOT) => {
                    Self::value(length(text.slice(index..index + 1)))
                }
                TK_INTEGER | TK_FLOAT => Self::value(length(text.slice(index..index + 1)).max(8)),
                TK_IN | TK_BETWEEN | TK_COLLATE | TK_ESCAPE | TK_ISNULL | TK_NOTNULL => {
                    Self::default()
                }
                _ if text.is_column(index) => columns(&text.name(index).to_ascii_lowercase()),
                _ => Self::default(),
            };
            sum = sum.and(operand);
            index += 1;
        }
        for pattern in patterns {
            let pattern = pattern.unwrap_or(sum.size.min(PATTERN));
            sum.needle = sum.needle.max(pattern);
            passes += pattern;
        }
        sum.work = sum.work.saturating_add(sum.size.saturating_mul(passes));
        sum
    }

    /// `name` is whatever comes before the parentheses. Any but these functions gives no more than
    /// all its arguments.
    fn of_call(name: &str, list: Statement, columns: Columns) -> Self {
        let items = list.items();
        let arguments: Vec<_> = items.iter().map(|it| Self::of(*it, columns)).collect();
        let all = arguments
            .iter()
            .fold(Self::default(), |sum, it| sum.and(*it));
        let [first, second, third] = [0, 1, 2].map(|at| arguments.get(at).map_or(0, |it| it.size));
        let times = |factor: u64| all.size.saturating_mul(factor);
        let count = arguments.len() as u64;
        let (size, needle) = match name {
            "abs" | "length" | "octet_length" | "round" | "sign" | "typeof" | "unicode" | "in"
            | "json_array_length" | "json_type" | "json_valid" | "date" | "datetime" | "time" => {
                (NUMBER, 0)
            }
            "substr" | "substring" => (first, 0),
            "instr" => (NUMBER, second),
            "trim" | "ltrim" | "rtrim" | "unhex" => (first, second),
            "replace" => {
                let found = items.get(1).and_then(|it| literal_string(*it));
                let least = found.map_or(1, |it| it.len().max(1) as u64);
                (first.saturating_mul(third.div_ceil(least).max(1)), second)
            }
            "json_patch" | "jsonb_patch" => (all.size, second),
            "zeroblob" | "randomblob" => (list.text().parse().unwrap_or(UNKNOWN), 0),
            "printf" | "format" => (times(2).saturating_add(widths_in(items[0])), 0),
            "concat_ws" => (all.size.saturating_add(first.saturating_mul(count)), 0),
            "json_extract" | "jsonb_extract" => (first.saturating_mul(count - 1), 0),
            "json_pretty" => (first.saturating_mul(second.max(4).saturating_mul(1000)), 0),
            "strftime" | "circlestore_at" => (times(12), 0),
            "hex" | "quote" | "unistr_quote" => (times(2).saturating_add(NUMBER), 0),
            _ if name.starts_with("json") => (times(2), count),
            _ => (all.size, 0),
        };
        let searching = first.saturating_mul(needle);
        Self {
            size,
            work: all.work.saturating_add(size).saturating_add(searching),
            needle: all.needle.max(needle),
        }
    }
}

/// The most bytes that a literal stands for.
fn length(token: Statement) -> u64 {
    literal_string(token).map_or(token.text().len(), |it| it.len()) as u64
}

fn literal_string(text: Statement) -> Option<String> {
    (text.tokens.len() == 1 && text.is(0, TK_STRING)).then(|| text.name(0))
}

/// How much of a literal pattern is tried at each place of a text: all from its first wildcard on.
fn literal_pattern(rest: Statement) -> Option<u64> {
    let is_whole = !matches!(rest.kind(1), TK_CONCAT | TK_PTR | TK_COLLATE | TK_DOT);
    let pattern = literal_string(rest.slice(0..1)).filter(|_| is_whole)?;
    let tried = pattern.trim_start_matches(|it| !matches!(it, '%' | '*'));
    Some((tried.len() as u64).clamp(1, PATTERN))
}

/// What the widths and precisions of a format can add to the text of its arguments.
fn widths_in(format: Statement) -> u64 {
    let Some(format) = literal_string(format) else {
        return UNKNOWN;
    };
    let width = |field: &str| {
        // `l` is the one letter that comes before the end of a field.
        let mut parts = field.split(|it: char| it.is_ascii_alphabetic() && it != 'l');
        let flags = parts.next().unwrap_or_default();
        let numbers = flags
            .split(|it: char| !it.is_ascii_digit())
            .filter(|it| !it.is_empty());
        let numbers = numbers.map(|it| it.parse().unwrap_or(u64::MAX));
        let least = if flags.contains('*') {
            UNKNOWN
        } else {
            FORMATTED_NUMBER
        };
        numbers.fold(least, u64::saturating_add)
    };
    format
        .split('%')
        .skip(1)
        .map(width)
        .fold(0, u64::saturating_add)
}

/// False where another operand must follow, so that an `END` or a `LIKE` there would be a column.
fn ends_a_value(text: Statement, index: usize) -> bool {
    matches!(
        text.kind(index),
        TK_ID | TK_STRING | TK_BLOB | TK_INTEGER | TK_FLOAT | TK_NULL | TK_RP | TK_END
    )
}
