//! The words for each problem: what is wrong, why devices could not agree on it, and what to
//! change.

use super::MergeRule;
use super::{SchemaRule, SchemaRule::*, problem::Problem};
use crate::{Loss, LossDetail};

pub(super) struct Explanation {
    pub rule: SchemaRule,
    pub message: String,
    pub why: String,
    pub fix: String,
}

fn explanation(rule: SchemaRule, message: &str, why: &str, fix: &str) -> Explanation {
    Explanation {
        rule,
        message: message.into(),
        why: why.into(),
        fix: fix.into(),
    }
}

fn unsupported(message: &str, why: &str, fix: &str) -> Explanation {
    explanation(UnsupportedSchema, message, why, fix)
}

const MUST_INSTALL: &str =
    "every device must be able to install the schema and write to its tables";
const RULE_IGNORED: &str = "writes would not be treated as the comment says";
const UNSEEN_ROWS: &str = "a migration must succeed on rows that its author cannot see: those of other \
                           circles, and those that offline devices have yet to send";

impl Problem {
    /// `subject` is the table or `table.column` concerned.
    pub fn explain(&self, subject: &str) -> Explanation {
        match self {
            Self::KeyLacksAudience { audience } => explanation(
                KeySpansAudiences,
                &format!("a key of `{subject}` leaves out its audience column `{audience}`"),
                "a device cannot tell whether a value is taken in a circle that it cannot read",
                &format!(
                    "add `{audience}` to the key's columns; the key then holds within each audience"
                ),
            ),
            Self::StoreReferencesCircle { parent } => explanation(
                StoreReferencesCircle,
                &format!(
                    "`{subject}` is the store's, but references `{parent}`, whose rows can be a circle's"
                ),
                "everyone reads the row, but someone outside the circle cannot check that its parent exists",
                &format!(
                    "let `{parent}` reference this table instead, or give this table an audience column and \
                     make it part of the reference"
                ),
            ),
            Self::ReferenceAcrossCircles { parent, audience } => explanation(
                ReferenceAcrossCircles,
                &format!("`{subject}` could reference a row of `{parent}` in another circle"),
                "a member of one circle cannot check that a parent exists in another",
                &format!(
                    "pair the two audience columns: FOREIGN KEY ({audience}, …) REFERENCES {parent} (its \
                     audience column, …)"
                ),
            ),
            Self::HiddenRestrict { parent, origin } => explanation(
                HiddenVeto,
                &format!(
                    "the reference from `{subject}` to `{parent}` could make a delete from `{origin}` fail"
                ),
                &format!(
                    "someone outside the circle may delete from `{origin}`, and cannot see the row that objects"
                ),
                "declare the reference ON DELETE CASCADE or ON DELETE SET NULL",
            ),
            Self::HiddenNulling { origin, obstacle } => explanation(
                HiddenVeto,
                &format!("a delete from `{origin}` would null `{subject}`, but {obstacle}"),
                &format!(
                    "someone outside the circle may delete from `{origin}`, and cannot see that this fails"
                ),
                "declare the reference ON DELETE CASCADE, or let the column be NULL whatever else the row holds",
            ),
            Self::NullsAudience => explanation(
                HiddenVeto,
                &format!("a delete action would overwrite the audience column `{subject}`"),
                "the action changes every column of its reference, and a row without an audience has no readers",
                "declare the reference ON DELETE CASCADE",
            ),
            Self::NonDeterministic(what) => explanation(
                NonDeterministicRule,
                &format!("a rule of `{subject}` uses {what}, which may differ between devices"),
                "each reader evaluates the rule for itself, at another time and on another machine",
                "store the value in a column with a DEFAULT, or test it in a trigger: both run once, on the writer",
            ),
            Self::NoPrimaryKey => explanation(
                MissingPrimaryKey,
                &format!("`{subject}` is WITHOUT ROWID, and has no primary key"),
                "a change names its row by its key, or by its rowid if the table declares no key",
                "add one, such as `id TEXT PRIMARY KEY DEFAULT (uuid7())`",
            ),

            Self::Unreadable => unsupported(
                "this is not SQL",
                MUST_INSTALL,
                "look for a stray character, or a quote or a comment that is never closed",
            ),
            Self::NoStatement => unsupported(
                "the text has no statement",
                "it would seem to apply, and change nothing",
                "check that this is the right file, and that it has been saved",
            ),
            Self::NeedsHigherVersion(current) => unsupported(
                &format!("this migration needs a user_version above {current}"),
                "apps that name their schema go by that number, and would misread the rows",
                "if it has not applied already, state the next number, or none",
            ),
            Self::NeverCommitted => unsupported(
                "this transaction is never committed",
                "the file may be cut short, and SQLite would keep none of it",
                "check that the file is whole, and end it with COMMIT",
            ),
            Self::CommentRunsOn => unsupported(
                "this comment's line ends in a carriage return alone",
                "SQLite would take the lines after it for part of the comment",
                "save the file with LF or CRLF line ends",
            ),
            Self::UnusualSpace => unsupported(
                "this is a no-break space, or another that is not a plain one",
                "SQLite would take it and the words around it for one name",
                "type a plain space in its place, or quote the name if it is meant",
            ),
            Self::InvalidSql(message) => {
                unsupported(message, MUST_INSTALL, "correct the statement")
            }
            Self::TooLarge(limit) => unsupported(
                &format!("the schema is over a limit: {limit}"),
                "every device checks the schema for itself, in bounded time and memory",
                "simplify it",
            ),
            Self::TooMuchWork(what) => explanation(
                TooCostly,
                &format!("this could be too much work: {what}"),
                "no device can read on until it has done that work",
                "make no long values, search only for literals, or spread the work over several migrations",
            ),
            Self::BrokenByRows(LossDetail {
                loss: Loss::TooCostly,
                detail,
            }) => explanation(
                TooCostly,
                detail,
                "no device can read on until it has run the migration, so its work is limited by the size of its tables",
                "give each join an index, leave very long values to a statement of their own, or use several migrations",
            ),
            Self::BrokenByRows(LossDetail {
                loss: Loss::SchemaChanged,
                detail,
            }) => unsupported(
                detail,
                "a write that is on its way names its row by the old key",
                "insert the row under its new key, and delete the old one",
            ),
            Self::BrokenByRows(LossDetail {
                loss: Loss::CannotReplace,
                detail,
            }) => explanation(
                CannotReplace,
                detail,
                "the old row's children would pass to the new one, and nobody can see those in every circle",
                "to change the row, use UPDATE or INSERT … ON CONFLICT DO UPDATE; to give its key to another, delete it in one migration and insert in the next",
            ),
            Self::NotADefinition => unsupported(
                "this statement does not define a table, an index, a view or a trigger",
                "every device runs the definitions, and nothing else",
                "remove it; after the store is created, rows are changed by ordinary writes",
            ),
            Self::NotShared => unsupported(
                "temporary and attached objects are not supported, nor virtual tables other than FTS",
                "what they hold is not made of row changes that every reader applies",
                "use an ordinary table, view or trigger",
            ),
            Self::Reserved(name) => unsupported(
                &format!("the name `{name}` is reserved"),
                "names that start with `circlestore_`, `sqlite_`, `pragma_`, `local__` or `search__` belong to \
                 the system, as do `true`, `false` and `_rowid_`",
                "choose another name",
            ),
            Self::TableFromQuery => explanation(
                MissingPrimaryKey,
                "CREATE TABLE … AS makes a table with no primary key",
                "a change names its row by key, and each device would fill the table from what it alone can read",
                "declare the columns and a primary key, then fill the table with INSERT … SELECT",
            ),
            Self::WritesUnfedSearch(name) => unsupported(
                &format!(
                    "this statement writes to the FTS table `{name}`, whose rows cannot be changed here"
                ),
                "nothing feeds it, so its rows are synced; writing those needs store format 6, and no later trigger or drop that names it",
                "move the statement to the end of the migration, write to the table whose name adds `__rows`, or raise the store's format",
            ),
            Self::UnfedSearch(name) => unsupported(
                &format!("nothing feeds the FTS table `{name}`, in a schema that has circles"),
                "its rows would have to be synced as the store's, and an app could put a circle's text in them",
                "give it `content = TABLE`, or an AFTER INSERT trigger that inserts each row's text",
            ),
            Self::UnknownRule(words) => unsupported(
                &format!("`{words}` is not a rule"),
                RULE_IGNORED,
                &format!(
                    "write {}`merge: upsert`, `keep: versions`, `write: admins`, `write: append`, `write: author(COLUMN)`, \
                     `write: anyone`, `delete: admins` or `delete: managers`, one to a comment, or reword the comment",
                    MergeRule::all()
                        .filter_map(MergeRule::name)
                        .map(|name| format!("`merge: {name}`, "))
                        .collect::<String>()
                ),
            ),
            Self::MisplacedRule => unsupported(
                "this rule belongs to no column or table, or is its column's second",
                RULE_IGNORED,
                "put a merge rule after its column's name, and a table's rules inside CREATE TABLE or after ALTER TABLE … SET RULES",
            ),
            Self::BadMergeRule(obstacle) => unsupported(
                &format!("`{subject}` cannot have this merge rule: {obstacle}"),
                RULE_IGNORED,
                "remove the rule, or change the column",
            ),
            Self::NoEditionLine => unsupported(
                "it uses a rule of a later edition than it names",
                "an older library would refuse it, and then disagree with the newer ones",
                "make the migration with the library, which adds the line that names the edition",
            ),
            Self::AdminsInCircles => unsupported(
                &format!("`{subject}` is for admins to write, but its rows can be a circle's"),
                "an admin need not be in the circle, and anyone's delete in the store can reach its rows",
                "remove the audience column, or make the circle's other members read-only",
            ),
            Self::BadUserColumn(demand) => unsupported(
                &format!("`{subject}` references `circlestore_users`, so it must {demand}"),
                "every reader compares the value with the ids in the store's roster",
                "declare it as `TEXT REFERENCES circlestore_users`",
            ),
            Self::BadAuthorColumn(obstacle) => unsupported(
                &format!("the author column of `{subject}` {obstacle}"),
                RULE_IGNORED,
                "let `write: author(COLUMN)` name one column that is `TEXT REFERENCES circlestore_users`, or set other rules",
            ),
            Self::BadKeep(words) => unsupported(
                &format!("`{words}` is not a rule"),
                RULE_IGNORED,
                "write `keep: N days by COLUMN`, with a whole number up to 65535, or reword the comment",
            ),
            Self::BadKeepColumn(obstacle) => unsupported(
                &format!("the column by which `{subject}` is kept {obstacle}"),
                RULE_IGNORED,
                "let one `keep: N days by COLUMN` name a stored column, or end the rule with `keep: forever` after SET RULES",
            ),
            Self::OutlivesItsParent(parent, days) => unsupported(
                &format!(
                    "retiring rows of `{parent}` would cascade into circles' rows of `{subject}`, which are kept for longer"
                ),
                "whoever retires the store's rows cannot see those",
                &format!(
                    "give `{subject}` a `keep` of at most {days} days, or use ON DELETE SET NULL to let its rows stay"
                ),
            ),
            Self::KeepNeedsNewerFormat => unsupported(
                "`keep: N days by COLUMN` needs store format 9",
                "an older library would refuse the migration",
                "update the relays, sync, and migrate again",
            ),
            Self::RulesContradict => unsupported(
                "`write: anyone` stands beside another `write:` rule",
                RULE_IGNORED,
                "remove one of them",
            ),
            Self::NoRulesToSet => unsupported(
                "SET RULES is not followed by write rules alone",
                "a misspelt comment must not take a table's rules away",
                "put each `write:` or `delete:` rule, or `keep: N days by COLUMN`, in a comment before the semicolon; `write: anyone` alone leaves none",
            ),
            Self::RulesLeftBehind => unsupported(
                &format!(
                    "`{subject}` takes the name of a table with write rules, and cannot inherit them"
                ),
                "anyone could then write it, and apps would not notice",
                "state its rules in its CREATE TABLE or by a later SET RULES, or say `write: anyone`",
            ),
            Self::SkipsTrigger(name) => unsupported(
                &format!("in SQLite this statement would fire the trigger `{name}`"),
                "a migration fires no trigger, so what that writes or checks would be passed over",
                "make the trigger's changes by statements of their own if they are needed, and add the comment `/* triggers: skip */`",
            ),
            Self::CountsOnDeletedKeys(name) => unsupported(
                &format!(
                    "in SQLite this statement could use the keys of rows that were deleted from `{name}`"
                ),
                "a migration numbers its rows after every key that the table has had, so they would not start from 1 again",
                "give the keys, or add the comment `/* keys: continue */` if nothing counts on them",
            ),
            Self::ReplacedByEarlierCopy(name) => unsupported(
                &format!(
                    "this replaces `{name}` by way of a copy that an earlier migration has made"
                ),
                "a new row could have the key of a deleted one, and a late write that references the deleted row would reach it",
                &format!(
                    "create the new table in this migration, copy the rows of `{name}` into it, and add the new rows after those"
                ),
            ),
            Self::MergeRuleLeftBehind => unsupported(
                &format!(
                    "`{subject}` takes the name of something with a merge rule, and cannot inherit it"
                ),
                "concurrent writes would then overwrite each other, and apps would not notice",
                "state the rule in its definition, or drop the old one in an earlier migration",
            ),
            Self::MergeRuleLost => unsupported(
                &format!(
                    "`{subject}` takes the place of something with a merge rule, and cannot inherit it"
                ),
                "concurrent writes would then overwrite each other, and apps would not notice",
                "state the rule in its definition, or change a column's name and its type in separate migrations; \
                 to give the rule up, put `/* drops: merge rules */` in the migration",
            ),
            Self::RepeatedKeyColumn => unsupported(
                &format!("a key or a reference of `{subject}` names a column twice"),
                "a change carries each value of its key once",
                "name each column once",
            ),
            Self::BadAudienceColumn(demand) => unsupported(
                &format!("the audience column `{subject}` must {demand}"),
                "every row has exactly one audience, and every device must read it alike",
                "declare one column as `TEXT NOT NULL REFERENCES circlestore_circles` (or `circlestore_audiences`)",
            ),
            Self::UnknownParent(parent) => unsupported(
                &format!("`{subject}` references `{parent}`, which is not one of the app's tables"),
                "every reader of a row must be able to look up its parent",
                "create that table, or correct the name",
            ),
            Self::NoSuchParentKey(parent) => unsupported(
                &format!("`{subject}` references columns that are not a key of `{parent}`"),
                "a reference must name one row",
                "reference the whole primary key, or the columns of a UNIQUE constraint",
            ),
            Self::GeneratedInReference => unsupported(
                &format!("the reference from `{subject}` involves a generated column"),
                "generated values are not sent, and change when their inputs do",
                "use ordinary columns on both sides",
            ),
            Self::AffinityMismatch { parent } => unsupported(
                &format!("`{subject}` does not have the type of `{parent}`, which it references"),
                "a child that stores '1' and a parent that stores 1 would match in one direction only",
                "declare both columns with the same type",
            ),
            Self::NullsImmutable => unsupported(
                &format!(
                    "ON DELETE SET NULL would change `{subject}`, which is a key or is referenced"
                ),
                "such columns never change, since other devices name the row by them",
                "use CASCADE or RESTRICT",
            ),

            Self::AltersConstraint => unsupported(
                "the CHECK, NOT NULL and key constraints of a table cannot be changed",
                UNSEEN_ROWS,
                "create a table with the constraints that you want, copy the rows, drop the old table and rename the new one",
            ),
            Self::UndroppableColumn { column, obstacle } => unsupported(
                &format!("the column `{column}` cannot be dropped: {obstacle}"),
                "a dropped column stays on devices with its rules, for those who replay older writes",
                "stop using the column, or rebuild the table without it",
            ),
            Self::ReferencesDropped(parent) => unsupported(
                &format!("`{subject}` references `{parent}`"),
                "every reader of a row must be able to look up its parent",
                "drop the referencing column or table in the same migration",
            ),
            Self::BrokenByRows(LossDetail { loss, detail }) => explanation(
                match loss {
                    Loss::DuplicateKey => DuplicateKey,
                    Loss::UniqueTaken => UniqueTaken,
                    Loss::ParentMissing => ParentMissing,
                    Loss::RowStillReferenced => RowStillReferenced,
                    _ => CheckFailed,
                },
                &format!("the store's rows break a rule: {detail}"),
                "a migration runs on the rows at its place in the log, whole or not at all",
                "change or delete those rows, in the migration or before it, and migrate again",
            ),
            Self::MovesColumnInCircles(column) => unsupported(
                &format!(
                    "this moves `{column}` to another place, in a table that can hold circles' rows"
                ),
                "an app that reads `SELECT *` by position would get another of a circle's values there",
                "keep the columns in their order, and put new ones at the end",
            ),
            Self::ErasesInCircles(dropped) => explanation(
                WouldDestroy,
                &format!("this drops, deletes or overwrites data of `{dropped}` in every circle"),
                "an admin cannot see what other circles keep there, and no conflict keeps a copy",
                "have each circle copy what it needs, then migrate with --destroy (in an SDK, the option `destroy`)",
            ),
            Self::SetsRowsAside(what) => explanation(
                WouldDestroy,
                &format!(
                    "circles' rows of `{subject}` could fail on {what} here, and would then leave the table"
                ),
                "an admin cannot see other circles' rows. One that fails is set aside as a conflict, until a member mends it",
                "have each circle check its rows, then migrate with --set-aside, or put `/* sets aside: rows */` in the migration",
            ),
            Self::ExposesProtectedRows(parent) => unsupported(
                &format!(
                    "a delete of `{parent}` cascades into `{subject}`, whose write rules let fewer people delete"
                ),
                "a delete in the store cannot be refused for a circle's rows, so whoever may delete the parent could remove them",
                &format!(
                    "give `{parent}` the rule `/* delete: admins */`, or use ON DELETE SET NULL; \
                     to accept it, put `/* sets aside: protected rows */` in the text"
                ),
            ),
            Self::AddsGeneratedColumn => unsupported(
                &format!("a generated column cannot be added to `{subject}`"),
                UNSEEN_ROWS,
                "compute the value in a view",
            ),
            Self::BadAddedColumn(demand) => unsupported(
                &format!("the added column `{subject}` must {demand}"),
                UNSEEN_ROWS,
                "add a nullable column, or one with a plain literal of its own type as the default",
            ),
            Self::IndexCouldFail => unsupported(
                &format!("this index could fail on rows that `{subject}` already has"),
                UNSEEN_ROWS,
                "index plain columns, or rebuild the table and then create the index",
            ),
            Self::ReachesIntoCircles(name) => unsupported(
                &format!(
                    "this changes the triggers or defaults of a write that reaches `{name}`, which is older and tells of circles' rows"
                ),
                "they run on members' devices, and could pass on what their author may not read, even by failing",
                "let the app do this, create the trigger together with a new table, or drop all of that write's triggers",
            ),
            Self::LinksCircles(name) => unsupported(
                &format!(
                    "this lets the circles' rows in `{name}`, which is older, affect a trigger in a write to another audience, by way of references"
                ),
                "whether a parent exists, or a child holds it back, could tell what the migration's author may not read",
                "leave the reference out, or drop the trigger and let the app do its work",
            ),
            Self::IndexQueriesCircles(name) => unsupported(
                &format!(
                    "this search index runs a query on `{name}`, which is older and tells of circles' rows"
                ),
                "the query runs in members' commits, and its duration could tell what its author may not read",
                "name the table itself as the index's content, or give the index VALUES of the trigger's own row",
            ),
            Self::TriggerOnRowid => unsupported(
                "this trigger waits for an update of the rowid",
                "what such a trigger does with circles' rows cannot be checked",
                "name the key's column after UPDATE OF",
            ),
            Self::ComesToShowCircles { name, shown } => unsupported(
                &format!(
                    "`{name}` would show `{shown}`, which tells of circles' rows and which it did not show before"
                ),
                "apps that read this name may write what they read where others can see it",
                "choose a new name",
            ),
            Self::ChangesViewOfCircles(name) => unsupported(
                &format!("this changes what `{name}` shows of circles' rows"),
                "apps that read this name may write what they read where others can see it",
                "drop the view, and create the new one under a new name",
            ),
            Self::ReplacesViewOfCircles(name) => unsupported(
                &format!("this gives the name of the view `{name}` to a table of circles' rows"),
                "apps that read this name may write what they read where others can see it",
                "give the table a name that nothing has had",
            ),
            Self::TakesFormerName => unsupported(
                &format!(
                    "`{subject}` holds circles' values, and is renamed to a name that another column has given up"
                ),
                "an app's statement that means the other column could read this one, and publish it",
                "give it a name that no other column has given up",
            ),
            Self::TakesPrivateColumn => unsupported(
                &format!(
                    "`{subject}` takes the name or the place of a column that held circles' values"
                ),
                "apps' statements would go on working, with other values or under rules that could give those values away",
                "choose a new name, or make it a new column with no CHECK, UNIQUE, reference or trigger",
            ),
            Self::TakesPrivateName => unsupported(
                &format!(
                    "apps write circles' rows to `{subject}`, and its audience column would not be the same"
                ),
                "their statements would go on working, and put those rows where others can read them",
                "choose another name, or keep the audience column's name and place",
            ),
            Self::UnstableStatement(what) => explanation(
                NonDeterministicRule,
                &format!("this statement uses {what}, which may differ between devices"),
                "each reader runs a migration's statements for itself, at another time and on another machine",
                "give the values in the statement, or write them by an ordinary write after the migration",
            ),
            Self::BeyondOneRow(table) => unsupported(
                &format!(
                    "this statement uses `{table}`, which holds circles' rows, and not one row at a time"
                ),
                "each circle's readers run it on that circle alone, perhaps long after the store has moved on",
                "copy, update or delete by expressions over the row's own columns, and leave its key as it is",
            ),
            Self::CopiesCircles(source) => unsupported(
                &format!(
                    "`{subject}` gets rows of `{source}`, which holds circles' rows, and does not replace it"
                ),
                "circles' rows can only stay in their own table, with their keys and their audiences",
                "keep the primary key and the audience column as they are, and drop the old table",
            ),
            Self::AddsConflictClause => unsupported(
                &format!("`{subject}` holds circles' rows, and would gain an ON CONFLICT clause"),
                "members' statements would then skip or delete rows of the schema's choosing, with no error",
                "leave the clause out, and let the app write OR IGNORE or OR REPLACE where it wants that",
            ),
            Self::SteersTrigger => unsupported(
                &format!(
                    "a trigger goes by circles' rows of `{subject}` in a write to another audience, and this could change what it finds"
                ),
                "the trigger could then publish rows that it kept private, or tell which rows have been set aside",
                "add columns in place, leave the values, defaults and types of the others as they are, or drop the trigger",
            ),
            Self::MixesColumns => unsupported(
                &format!("`{subject}` would take values from other columns of circles' rows"),
                "apps that read this column may write what they read where others can see it",
                "put those values in a column with a new name",
            ),
            Self::ReferencesMutable { parent } => unsupported(
                &format!("`{subject}` references `{parent}`, which until now could be updated"),
                "a referenced column never changes, but writes made under the older schema may change this one",
                "reference the table's primary key",
            ),
        }
    }
}
