//! Bytes that devices of different versions must agree on. A failure here means a change of format.

use circlestore_protocol::{Audience, Position, StoreFormat, WriteId};
use circlestore_rows::{Loss, OpenedPart};
use data_encoding::HEXLOWER;

use crate::device::{Device, Entry};

#[test]
fn parts_conflicts_and_digests_keep_their_form() {
    assert_eq!(
        digest_in(StoreFormat::SIX),
        "10c79482b85e94af2e171d28fc700c21b17e1a907732cc552c82548a0173f297"
    );
    // It has the deleted row too.
    assert_eq!(
        digest_in(StoreFormat::SEVEN),
        "95c0197cc863530ae1834eb28f21515051cbdf6c28958e7c4a585a6ac8f21868"
    );
}

fn digest_in(format: StoreFormat) -> String {
    let mut device = Device::new("CREATE TABLE t (id TEXT PRIMARY KEY, a, b, c)", &[]);
    device
        .rows
        .set_formats(&[(Position::START, format)])
        .unwrap();
    device.write("INSERT INTO t (id) VALUES ('kept'), ('gone')");
    let draft = device.draft(
        "INSERT INTO t VALUES ('01900000-0000-7000-8000-000000000001', 1e20, x'00ff', 9e999);
         UPDATE t SET b = -3, c = 'é\"' WHERE id = 'kept'; DELETE FROM t WHERE id = 'gone'",
    );
    let changes = draft.unwrap().parts[&Audience::Store].changes.clone();
    let part = OpenedPart {
        changes,
        after: vec![WriteId([9; 8])],
        withdrawn_for: Some(Loss::CheckFailed),
        ..OpenedPart::default()
    };
    assert_eq!(
        HEXLOWER.encode(&part.encode()),
        "030200010304676f6e6501000103046b65707402020105030303c3a922000004050190000000007000800000000000000102408cb5781daf1544040200ff02000000000000f07f01090909090909090901040000"
    );

    let entry = Entry {
        id: WriteId([1; 8]),
        ..Entry::new([(Audience::Store, part)])
    };
    device.fold(&Entry {
        withdrawn: true,
        ..entry.clone()
    });
    device.fold(&entry);
    let conflicts = [
        r#"CheckFailed|t|{"id":"gone"}"#,
        r#"CheckFailed|t|{"id":"01900000-0000-7000-8000-000000000001","a":1e20,"b":{"blob":"00ff"},"c":{"real":"inf"}}"#,
        r#"CheckFailed|t|{"id":"kept","b":-3,"c":"é\""}"#,
    ];
    assert_eq!(device.conflicts(), conflicts);
    device.rows.digest(Audience::Store).unwrap().to_string()
}

#[test]
fn an_ordinary_write_spends_few_bytes_on_identities() {
    let (mut device, _) = crate::device::larkspur(&[]);
    device.write("INSERT INTO patient (mrn, name) VALUES ('2', 'Bo')");
    let visit = |mrn| {
        format!(
            "INSERT INTO visit (patient, starts_at) SELECT id, '' FROM patient WHERE mrn = '{mrn}'"
        )
    };
    // The app chose the first patient's key, and the library the second's.
    for (sql, start, length) in [
        ("UPDATE patient SET name = '' WHERE mrn = '2'", "8200", 2),
        ("UPDATE patient SET name = '' WHERE mrn = '1'", "8300", 10),
        (&visit(2), "8600000201", 5),
        (&visit(1), "8600010201", 13),
        (&format!("{0}; {0}", visit(2)), "960002000201", 6),
        // It leaves out the defaults around its reads.
        ("UPDATE visit SET carer = 'c'", "c300", 10 - 7),
    ] {
        let part = device
            .draft(sql)
            .unwrap()
            .parts
            .remove(&Audience::Store)
            .unwrap();
        let bytes = part.encode();
        assert!(
            HEXLOWER.encode(&bytes).starts_with(start),
            "{sql}: {bytes:x?}"
        );
        assert_eq!(OpenedPart::decode(&bytes).as_ref(), Ok(&part));
        let identities = Default::default();
        let without = OpenedPart { identities, ..part }.encode();
        assert_eq!(bytes.len() - without.len(), length, "{sql}");
    }
}
