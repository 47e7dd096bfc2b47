//! Migrations that change who may write a table.
//!
//! A rebuilt table keeps its write rules unless its new definition states some, since the tools that
//! write rebuilds know nothing of comments. `ALTER TABLE … SET RULES` stands for a rebuild that
//! states them. So writes that were made under the earlier rules are treated like any others that a
//! rebuild has overtaken.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::{TK_ALTER, TK_SET, TK_TABLE};

use super::succession::name_left_by;
use crate::schema::{
    LATEST, Table,
    draft::DraftTable,
    parse::{head::StatementHead, reader::StatementReader, statement::Statement},
    problem::Problem,
    scratch::SqliteRefusal,
    write_rules::PermissionHistory,
};

impl Statement<'_> {
    /// Whether it is `ALTER TABLE name SET RULES`.
    pub fn sets_rules(self) -> bool {
        let name = self.skip_schema(2);
        self.is(0, TK_ALTER)
            && self.is(1, TK_TABLE)
            && self.is(name + 1, TK_SET)
            && self.name(name + 2).eq_ignore_ascii_case("rules")
            && self.tokens.len() == name + 3
    }
}

impl StatementReader {
    pub(super) fn read_rule_change(
        &mut self,
        statement: Statement,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        let name = StatementHead::of(statement)?.name;
        let find = |reader: &Self| {
            let unknown = || Problem::InvalidSql(format!("no such table: {name}"));
            reader.draft.position_of(&name).ok_or_else(unknown)
        };
        let mut rules = statement
            .annotations()
            .map(|(_, it)| it.write_rule().is_some() || it.is_a_keep())
            .peekable();
        if rules.peek().is_none() || !rules.all(|it| it) {
            return Err(Problem::NoRulesToSet.into());
        }
        let index = find(self)?;
        if self.draft.tables[index].table.since < position {
            self.rebuild(statement, index, false, position)?;
        }
        let index = find(self)?;
        Ok(self.draft.tables[index].state_rules(statement, position)?)
    }

    /// Refuses any table that has come by a name whose last bearer had rules, and that says nothing of its own. The
    /// steps of a rebuild may be spread over several migrations, and the old table may be kept.
    pub(super) fn check_no_rule_is_left_behind(&mut self, position: Position) {
        let tables = &self.draft.tables;
        for draft in tables
            .iter()
            .filter(|it| !it.states_rules && !it.table.rules().restricts())
        {
            let former = draft
                .table
                .predecessor_in_name(tables.iter().map(|it| &it.table), position);
            // `check_rules_are_carried` has refused a plain rebuild.
            let is_refused = |it: &Table| {
                draft.table.since == position
                    && it.past.dropped == Some(position)
                    && name_left_by(it, position).eq_ignore_ascii_case(&draft.table.name)
            };
            if former.is_some_and(|it| it.rules().restricts() && !is_refused(it)) {
                (self.report).add_in(draft.at, &draft.table, None, Problem::RulesLeftBehind);
            }
        }
    }

    /// Refuses a new table that has taken the name of one with rules, and would go without them by
    /// accident. `has_successor` says of a dropped table whether a new one has inherited from it.
    pub(super) fn check_rules_are_carried(
        &mut self,
        position: Position,
        has_successor: impl Fn(usize) -> bool,
    ) {
        for (index, dropped) in self.draft.tables.iter().enumerate() {
            let table = &dropped.table;
            let had_rules = table.past.dropped == Some(position) && table.rules().restricts();
            let name = had_rules.then(|| name_left_by(table, position));
            if let Some(namesake) = name.and_then(|name| self.draft.position_of(&name))
                && let namesake = &self.draft.tables[namesake]
                && namesake.table.since == position
                && !namesake.states_rules
                && !has_successor(index)
            {
                let problem = Problem::RulesLeftBehind;
                (self.report).add_in(namesake.at, &namesake.table, None, problem);
            }
        }
    }
}

impl DraftTable {
    /// The permissions of the table that it replaces, followed by its own. Its columns must have that
    /// table's ids already.
    pub(super) fn permissions_after(&self, old: &Table, position: Position) -> PermissionHistory {
        let mut own = self.table.permissions.at(LATEST).clone();
        if !self.states_rules {
            own.rules = old.rules();
        }
        if !self.states_keep {
            own.keep = old.permissions.at(LATEST).keep;
        }
        let mut history = old.permissions.clone();
        *history.edit(position) = own;
        history
    }
}
