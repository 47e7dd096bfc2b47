//! Everything that can be wrong with a schema. `explanation` has the words for it.

use crate::LossDetail;

/// A broken rule. Strings are names, unless they say otherwise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Problem {
    KeyLacksAudience {
        audience: String,
    },
    StoreReferencesCircle {
        parent: String,
    },
    ReferenceAcrossCircles {
        parent: String,
        audience: String,
    },
    /// `origin` is the store table whose delete can reach the reference.
    HiddenRestrict {
        parent: String,
        origin: String,
    },
    /// `obstacle` ends the sentence "… would be nulled, but".
    HiddenNulling {
        origin: String,
        obstacle: &'static str,
    },
    NullsAudience,
    /// What the rule uses, in words.
    NonDeterministic(String),
    NoPrimaryKey,

    Unreadable,
    NoStatement,
    NeverCommitted,
    /// The schema's `user_version` so far.
    NeedsHigherVersion(u32),
    CommentRunsOn,
    UnusualSpace,
    /// The message of SQLite or of the parser.
    InvalidSql(String),
    /// The limit that was passed.
    TooLarge(String),
    /// What would be too much work.
    TooMuchWork(&'static str),
    NotADefinition,
    NotShared,
    Reserved(String),
    TableFromQuery,
    UnfedSearch(String),
    WritesUnfedSearch(String),
    /// The words of the comment.
    UnknownRule(String),
    MisplacedRule,
    /// Why the column cannot have its rule.
    BadMergeRule(&'static str),
    NoEditionLine,
    AdminsInCircles,
    /// What a column that references `circlestore_users` must be.
    BadUserColumn(&'static str),
    /// Ends the sentence "the author column of …".
    BadAuthorColumn(&'static str),
    /// The words of the comment.
    BadKeep(String),
    /// Ends the sentence "the column by which … is kept".
    BadKeepColumn(&'static str),
    /// The name of a table whose retired rows would take this one's along, and its days.
    OutlivesItsParent(String, u16),
    KeepNeedsNewerFormat,
    RulesContradict,
    NoRulesToSet,
    RulesLeftBehind,
    MergeRuleLeftBehind,
    MergeRuleLost,
    /// The trigger's name.
    SkipsTrigger(String),
    /// The table's name.
    CountsOnDeletedKeys(String),
    /// The name of the table that is replaced.
    ReplacedByEarlierCopy(String),
    RepeatedKeyColumn,
    /// What an audience column must be.
    BadAudienceColumn(&'static str),
    UnknownParent(String),
    NoSuchParentKey(String),
    GeneratedInReference,
    AffinityMismatch {
        parent: String,
    },
    NullsImmutable,

    AltersConstraint,
    /// `obstacle` says why.
    UndroppableColumn {
        column: String,
        obstacle: &'static str,
    },
    ReferencesDropped(String),
    /// The rule that the store's rows break, and the particulars.
    BrokenByRows(LossDetail),
    /// The table, or the table and its column.
    ErasesInCircles(String),
    /// What a circle's row could break, in words.
    SetsRowsAside(&'static str),
    /// The store's table whose deletes reach them.
    ExposesProtectedRows(String),
    /// The table and the column.
    MovesColumnInCircles(String),
    AddsGeneratedColumn,
    /// What the added column must be.
    BadAddedColumn(&'static str),
    IndexCouldFail,
    /// What an INSERT, an UPDATE or a DELETE uses, in words.
    UnstableStatement(String),
    /// The table with circles' rows.
    BeyondOneRow(String),
    /// The table that they come from.
    CopiesCircles(String),
    MixesColumns,
    SteersTrigger,
    AddsConflictClause,
    /// The older table or view.
    ReachesIntoCircles(String),
    /// The older table.
    LinksCircles(String),
    /// The older table.
    IndexQueriesCircles(String),
    TriggerOnRowid,
    /// `shown` is the older table.
    ComesToShowCircles {
        name: String,
        shown: String,
    },
    /// Its name.
    ChangesViewOfCircles(String),
    /// The name that the view had, and the table takes.
    ReplacesViewOfCircles(String),
    TakesFormerName,
    TakesPrivateName,
    TakesPrivateColumn,
    ReferencesMutable {
        parent: String,
    },
}
