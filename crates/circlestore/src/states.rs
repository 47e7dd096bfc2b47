//! The states of outbox items and of audiences, as the system tables name them.

/// Whether an audience's rows are in view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AudienceState {
    /// Hidden and unwritable, until it appears whole.
    Reloading,
    /// Level with the device's position.
    Ready,
}

impl AudienceState {
    /// The word in `circlestore_circles`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Reloading => "reloading",
            Self::Ready => "ready",
        }
    }

    pub(crate) fn named(name: &str) -> Self {
        if name == Self::Ready.name() {
            Self::Ready
        } else {
            Self::Reloading
        }
    }
}

/// How far an outbox item has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ItemState {
    /// Durable on this device.
    Pending,
    /// Durable on the relays.
    Saved,
    /// In effect for every reader.
    Applied,
    /// In the log, and lost for every reader.
    Lost,
    /// Never entered the log.
    Rejected,
    /// It may or may not have applied. With the error `DeviceCopied`, this copy of the device has given it up, because
    /// another copy may have sent it. The other error is [`OutboxItem::INCOMPLETE`].
    Unknown,
}

impl ItemState {
    /// The word in `circlestore_outbox`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Saved => "saved",
            Self::Applied => "applied",
            Self::Lost => "lost",
            Self::Rejected => "rejected",
            Self::Unknown => "unknown",
        }
    }

    /// What the app is shown of an item that has ended so, as in `circlestore_outbox`.
    pub(crate) fn shown_with(self, error: Option<&str>) -> Self {
        match error {
            Some("DeviceCopied" | OutboxItem::INCOMPLETE) => Self::Unknown,
            _ => self,
        }
    }

    pub(crate) fn named(name: &str) -> Self {
        let later = [
            Self::Saved,
            Self::Applied,
            Self::Lost,
            Self::Rejected,
            Self::Unknown,
        ];
        later
            .into_iter()
            .find(|state| state.name() == name)
            .unwrap_or(Self::Pending)
    }
}

/// A row of `circlestore_outbox`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutboxItem {
    /// `write`, `migrate`, `invite`, `link`, `create`, `add`, `remove`, `revoke`, `keeper` or
    /// `reset`.
    pub kind: String,
    /// How far it has come.
    pub state: ItemState,
    /// The name of the reason why it lost or was rejected, [`Self::NO_VERDICT`] or
    /// [`Self::OVER_BUDGET`].
    pub error: Option<String>,
    /// What it says, as JSON.
    pub content: String,
}

impl OutboxItem {
    /// The error of a `saved` write whose verdict this device cannot learn: it lost access before
    /// it could load the write's audiences that far, the write is older than the store's loss
    /// window, or a checkpoint does not show that it has the write. With an honest relay the readers
    /// have decided it all the same, so it must not be made again.
    pub const NO_VERDICT: &str = "NoVerdict";

    /// The error of a `pending` item that a relay has refused because its user has spent a budget.
    /// The items behind it wait too. All go out by themselves when the budget is renewed.
    pub const OVER_BUDGET: &str = "OverBudget";

    /// The error of an `unknown` write to several audiences. A relay has lost one of its parts, which has not applied
    /// since. Its other parts may have, so it must not be made again whole.
    pub const INCOMPLETE: &str = "WriteIncomplete";

    /// The error of a rejected `restart`: the device that it names has not connected since the loss, or its rows do
    /// not continue the relay's log.
    pub const NOT_A_SOURCE: &str = "NotASource";
}
