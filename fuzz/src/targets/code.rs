//! What a person pastes into `join`, and the ids that they type.

use circlestore_protocol::{Audience, Code, StoreId, UserId};

use crate::frames::decoded;

/// Takes the input as text, and as the content of a code, which the checksum would otherwise keep
/// it from being.
pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    for code in [text.parse::<Code>().ok(), decoded(input)]
        .into_iter()
        .flatten()
    {
        assert_eq!(code.to_string().parse(), Ok(code));
    }
    assert!(
        text.parse::<Audience>()
            .ok()
            .is_none_or(|audience| audience.to_string() == text)
    );
    assert!(
        text.parse::<UserId>()
            .ok()
            .is_none_or(|user| user.to_string() == text)
    );
}

/// A code in both forms, and ids.
pub fn seeds() -> Vec<Vec<u8>> {
    let code = Code {
        kind: circlestore_protocol::CodeKind::Invite,
        store: StoreId([1; 16]),
        seed: [2; 32],
        relays: vec!["wss://relay.example".into()],
        known: Default::default(),
    };
    let texts = [
        code.to_string(),
        UserId([3; 8]).to_string(),
        crate::tables::CIRCLE.to_string(),
    ];
    texts
        .into_iter()
        .map(Vec::from)
        .chain([circlestore_protocol::codec::encode(&code)])
        .collect()
}
