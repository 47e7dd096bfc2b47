//! Which authority a relay trusts for PostgreSQL, and what it says when PostgreSQL refuses it.

use circlestore_cluster::{ClusterStorage, Clustered};
use circlestore_relay::engine::{Chunks, Engine};

use crate::{log::STORE, nodes::Nodes};

/// Chunks are only in PostgreSQL.
async fn read_from_postgres(storage: ClusterStorage) -> Result<(), String> {
    let engine = Clustered::connect(&storage).await;
    let engine = engine.map_err(|error| error.to_string())?;
    let uploads = engine.uploads(STORE, None).await;
    uploads.map(drop).map_err(|error| error.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn postgresql_is_checked_against_its_own_authority_alone_and_a_refusal_names_its_cause() {
    let nodes = Nodes::start();
    let storage = nodes.storage();
    let url = storage.postgres.clone().unwrap();
    let with = |url: String, postgres_ca| ClusterStorage {
        postgres: Some(url),
        postgres_ca,
        ..storage.clone()
    };
    let engine = Clustered::connect(&storage).await.unwrap();
    crate::outages::eventually(async || engine.uploads(STORE, None).await).await;

    let verifying = url.replace("sslmode=require", "sslmode=verify-full");
    assert_ne!(verifying, url);
    let trusting = with(verifying, storage.cluster_ca.clone());
    assert_eq!(read_from_postgres(trusting).await, Ok(()));

    let other = nodes.folder().join("other.pem");
    let certified = rcgen::generate_simple_self_signed(["provider".into()]).unwrap();
    std::fs::write(&other, certified.cert.pem()).unwrap();
    let refusal = read_from_postgres(with(url.clone(), Some(other))).await;
    assert!(
        refusal.clone().unwrap_err().contains("certificate"),
        "{refusal:?}"
    );

    let elsewhere = url.replace("/circlestore?", "/elsewhere?");
    let refusal = read_from_postgres(with(elsewhere, None)).await;
    assert!(
        refusal.clone().unwrap_err().contains("elsewhere"),
        "{refusal:?}"
    );
}

#[tokio::test]
async fn tls_that_cannot_be_checked_is_refused_before_anything_is_dialled() {
    let folder = tempfile::tempdir().unwrap();
    let empty = folder.path().join("empty.pem");
    std::fs::write(&empty, "").unwrap();
    for (mode, postgres_ca, cause) in [
        ("require", None, "no authority was named"),
        ("disable", Some(empty.clone()), "forbids TLS"),
        ("require", Some(empty), "holds no certificate"),
        ("sometimes", None, "sslmode"),
    ] {
        let url = format!("postgresql://app@127.0.0.1:1/app?sslmode={mode}");
        let storage = ClusterStorage {
            postgres_ca,
            ..ClusterStorage::new(vec!["http://127.0.0.1:1".into()], url)
        };
        let refusal = read_from_postgres(storage).await.unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_etcd_refuses_is_replaced_without_a_restart() {
    let nodes = Nodes::start();
    let good = nodes.storage();
    let [cert, key] = ["cert.pem", "key.pem"].map(|name| nodes.folder().join(name));
    let refused = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    std::fs::write(&cert, refused.cert.pem()).unwrap();
    std::fs::write(&key, refused.signing_key.serialize_pem()).unwrap();
    let storage = ClusterStorage {
        cluster_cert: Some(cert.clone()),
        cluster_key: Some(key.clone()),
        ..good.clone()
    };
    let engine = Clustered::connect(&storage).await.unwrap();
    assert!(engine.head(STORE).await.is_err());

    std::fs::copy(good.cluster_cert.unwrap(), cert).unwrap();
    std::fs::copy(good.cluster_key.unwrap(), key).unwrap();
    crate::outages::eventually(async || engine.head(STORE).await).await;
}
