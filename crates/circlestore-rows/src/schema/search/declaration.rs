//! `CREATE VIRTUAL TABLE name USING fts5 (…)`, and the same for FTS3 and FTS4.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{parse::statement::Statement, problem::Problem, quote};

/// The options that a device passes on. It decides by itself where the text is.
const PASSED_ON: [&str; 6] = [
    "detail",
    "matchinfo",
    "notindexed",
    "order",
    "prefix",
    "tokenize",
];
const ABOUT_STORAGE: [&str; 4] = [
    "columnsize",
    "content",
    "content_rowid",
    "contentless_delete",
];
const FTS5_TOKENIZERS: [&str; 4] = ["ascii", "porter", "trigram", "unicode61"];
const FTS4_TOKENIZERS: [&str; 3] = ["porter", "simple", "unicode61"];

#[derive(Clone)]
pub(crate) struct DeclaredSearch {
    pub at: usize,
    pub since: Position,
    pub name: String,
    /// Whether the table [`own_rows`](Self::own_rows) has been created.
    pub has_own_rows: bool,
    /// Lowercase.
    module: String,
    /// Each one's name and its whole definition.
    columns: Vec<(String, String)>,
    /// Each one's lowercase name, its value without quotes, and its whole text.
    options: Vec<(String, String, String)>,
}

impl DeclaredSearch {
    /// `None` unless this is the definition of an FTS table.
    pub fn of(definition: &str) -> Option<Self> {
        let source = crate::schema::parse::source::SchemaSource::new(definition);
        let mut search = Self::read(*source.statements().first()?, Position::START)?.ok()?;
        search.fill_in_columns(Vec::new()).ok()?;
        Some(search)
    }

    /// An option that changes answers, and that a device does not pass on.
    pub fn lost_option(&self) -> Option<&str> {
        let mut names = self
            .options
            .iter()
            .filter(|it| it.1 != "0")
            .map(|it| &*it.0);
        names.find(|it| !PASSED_ON.contains(it) && !ABOUT_STORAGE.contains(it))
    }

    /// `None` unless it is a `CREATE VIRTUAL TABLE`.
    pub(in crate::schema) fn read(
        statement: Statement,
        since: Position,
    ) -> Option<Result<Self, Problem>> {
        let is_virtual = statement.is(0, TK_CREATE) && statement.is(1, TK_VIRTUAL);
        is_virtual.then(|| Self::read_virtual(statement, since))
    }

    fn read_virtual(statement: Statement, since: Position) -> Result<Self, Problem> {
        let start = if statement.is(3, TK_IF) { 6 } else { 3 };
        let name = statement.skip_schema(start);
        let module = statement.name(name + 2).to_ascii_lowercase();
        let in_main = name == start || statement.name(start).eq_ignore_ascii_case("main");
        if !in_main || !matches!(&*module, "fts3" | "fts4" | "fts5") {
            return Err(Problem::NotShared);
        }
        let rest = statement.after(name + 2);
        let arguments = rest.parenthesised();
        let is_whole = rest.tokens.is_empty() || rest.tokens.len() == arguments.tokens.len() + 2;
        if !statement.is(2, TK_TABLE) || !statement.is(name + 1, TK_USING) || !is_whole {
            return Err(Problem::Unreadable);
        }
        let mut search = Self {
            at: statement.at(),
            since,
            name: statement.name(name),
            has_own_rows: false,
            module,
            columns: Vec::new(),
            options: Vec::new(),
        };
        for item in arguments
            .items()
            .into_iter()
            .filter(|it| !it.tokens.is_empty())
        {
            let (word, text) = (item.name(0), item.text().to_owned());
            let lowercase = word.to_ascii_lowercase();
            if item.is(1, TK_EQ) {
                search.options.push((lowercase, item.name(2), text));
            } else if lowercase == "tokenize" && item.tokens.len() > 1 && !search.is_fts5() {
                search.options.push((lowercase, item.name(1), text));
            } else {
                search.columns.push((word, text));
            }
        }
        Ok(search)
    }

    /// FTS3 and FTS4 tables that name no column have those of their content table, or else one.
    pub(in crate::schema) fn fill_in_columns(
        &mut self,
        of_content: Vec<String>,
    ) -> Result<(), Problem> {
        if self.columns.is_empty() && self.is_fts5() {
            return Err(Problem::InvalidSql("an FTS5 table needs a column".into()));
        } else if self.columns.is_empty() {
            let names = Some(of_content).filter(|it| !it.is_empty());
            let names = names.unwrap_or(vec!["content".into()]).into_iter();
            self.columns = names.map(|name| (name.clone(), quote(&name))).collect();
        }
        Ok(())
    }

    pub fn column_names(&self) -> Vec<String> {
        self.columns.iter().map(|it| it.0.clone()).collect()
    }

    /// The table or view that holds its text, if it is an external-content table.
    pub fn content(&self) -> Option<&str> {
        self.option("content").filter(|it| !it.is_empty())
    }

    pub fn content_rowid(&self) -> &str {
        self.option("content_rowid").unwrap_or("rowid")
    }

    /// Whether no build has its tokenizer unless an app registers it.
    pub fn has_unknown_tokenizer(&self) -> bool {
        let known: &[&str] = if self.is_fts5() {
            &FTS5_TOKENIZERS
        } else {
            &FTS4_TOKENIZERS
        };
        let first_word = self.option("tokenize").and_then(|it| {
            it.split(|c: char| !c.is_alphanumeric() && c != '_')
                .find(|word| !word.is_empty())
        });
        first_word.is_some_and(|word| !known.iter().any(|it| it.eq_ignore_ascii_case(word)))
    }

    /// See [`SearchPlan::modules`](super::SearchPlan::modules). `content` is the table from which it is to
    /// read its text.
    pub fn modules(&self, content: Option<&str>) -> Vec<String> {
        let is_contentless = self.is_fts5() && self.option("content") == Some("");
        let text = match content {
            Some(table) => format!(", content = {}, content_rowid = _rowid_", quote(table)),
            None if is_contentless => ", content = '', contentless_delete = 1".to_owned(),
            None => String::new(),
        };
        let columns = || self.columns.iter().map(|it| it.1.clone());
        let options = self.options.iter().filter(|it| PASSED_ON.contains(&&*it.0));
        let declared = columns().chain(options.map(|it| it.2.clone()));
        let plain = self.columns.iter().map(|it| quote(&it.0));
        [
            (&*self.module, declared.collect::<Vec<_>>()),
            (&*self.module, columns().collect()),
            ("fts5", plain.collect()),
        ]
        .map(|(module, arguments)| format!("{module}({}{text})", arguments.join(", ")))
        .into()
    }

    /// Ordinary tables that keep its names from being taken, and let SQLite rewrite a trigger that
    /// mentions it when something is renamed. The first has its own name.
    pub fn stand_ins(&self) -> impl Iterator<Item = (String, String)> {
        let hidden = [&*self.name, if self.is_fts5() { "rank" } else { "docid" }];
        let columns = self.columns.iter().map(|it| &*it.0).chain(hidden);
        let columns = columns.map(quote).collect::<Vec<_>>().join(", ");
        // An older module may be replaced by FTS5.
        let mut endings = self.shadow_endings().to_vec();
        endings.extend(["data", "idx", "config"].iter().filter(|_| !self.is_fts5()));
        let shadows = endings.into_iter();
        let shadows = shadows.map(|it| (format!("{}_{it}", self.name), "x".to_owned()));
        [(self.name.clone(), columns)].into_iter().chain(shadows)
    }

    /// If SQLite keeps this FTS table in a table of that name, how the name ends.
    pub fn shadow_ending(&self, table: &str) -> Option<&'static str> {
        let is_named = |ending: &&str| {
            table.eq_ignore_ascii_case(&format!("{}_{ending}", self.name))
                && (*ending != "content" || self.option("content").is_none())
        };
        self.shadow_endings().iter().copied().find(is_named)
    }

    /// The name of the synced table that holds its rows if nothing feeds it.
    pub fn own_rows(&self) -> String {
        format!("{}__rows", self.name)
    }

    pub fn is_fts5(&self) -> bool {
        self.module == "fts5"
    }

    fn shadow_endings(&self) -> &'static [&'static str] {
        if self.is_fts5() {
            &["content", "docsize", "data", "idx", "config"]
        } else {
            &["content", "docsize", "segments", "segdir", "stat"]
        }
    }

    fn option(&self, name: &str) -> Option<&str> {
        let found = self.options.iter().rfind(|it| it.0 == name);
        found.map(|it| it.1.as_str())
    }
}
