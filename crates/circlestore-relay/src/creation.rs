//! Who may create stores.

/// The operator's choice. It has no effect on stores that exist.
#[derive(Clone)]
pub enum Creation {
    /// Whoever can connect.
    Anyone,
    /// Whoever knows this secret.
    Token(String),
    /// Nobody.
    Nobody,
}

impl Creation {
    pub(crate) fn allows(&self, offered: Option<&str>) -> bool {
        // BLAKE3's hashes compare in constant time.
        let hash = |token: &str| blake3::hash(token.as_bytes());
        match self {
            Self::Anyone => true,
            Self::Token(token) => offered.is_some_and(|offered| hash(offered) == hash(token)),
            Self::Nobody => false,
        }
    }
}
