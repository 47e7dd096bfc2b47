//! One certificate under the cluster's own authority, for every connection within the cluster.
//! PostgreSQL may have another authority, which is trusted for nothing else.

use std::{error::Error, fs, path::Path, sync::Arc};

use circlestore_relay::Renewable;
use etcd_client::{Certificate, Identity, TlsOptions};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, ConfigBuilder, RootCertStore, ServerConfig,
        client::WantsClientCert,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::WebPkiClientVerifier,
    },
};

use crate::{ClusterStorage, JoinClusterError};

type Unusable = Box<dyn Error + Send + Sync>;

/// None in a cluster without TLS.
pub(crate) type ClusterTls = Option<Arc<Renewable<Credentials>>>;

pub(crate) struct Credentials {
    pub etcd: TlsOptions,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Credentials {
    pub fn load(storage: &ClusterStorage) -> Result<ClusterTls, JoinClusterError> {
        match (
            &storage.cluster_ca,
            &storage.cluster_cert,
            &storage.cluster_key,
        ) {
            (None, None, None) => Ok(None),
            (Some(authority), Some(chain), Some(key)) => {
                let files = vec![authority.clone(), chain.clone(), key.clone()];
                let read = Renewable::read(files, |pem| Self::parse(&pem[0], &pem[1], &pem[2]));
                Ok(Some(read.map_err(JoinClusterError::Tls)?.into()))
            }
            _ => Err(JoinClusterError::Tls(
                "only some of the three were given".into(),
            )),
        }
    }

    fn parse(authority: &[u8], chain: &[u8], key: &[u8]) -> Result<Self, Unusable> {
        let etcd = TlsOptions::new()
            .ca_certificate(Certificate::from_pem(authority))
            .identity(Identity::from_pem(chain, key));

        let (roots, provider) = (roots(authority)?, Arc::new(aws_lc_rs::default_provider()));
        let chain: Vec<_> = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(key)?;
        let client = client(roots.clone())?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, provider).build()?,
            )
            .with_single_cert(chain.clone(), key.clone_key())?;
        Ok(Self {
            etcd,
            connector: Arc::new(client.with_client_auth_cert(chain, key)?).into(),
            acceptor: Arc::new(server).into(),
        })
    }
}

/// Checks the server and shows nothing: PostgreSQL knows a relay by its password.
pub(crate) fn for_postgres(
    storage: &ClusterStorage,
) -> Result<Option<ClientConfig>, JoinClusterError> {
    let trusting = |path: &Path| Ok(client(roots(&read(path)?)?)?.with_no_client_auth());
    let authority = (storage.postgres_ca.as_deref()).or(storage.cluster_ca.as_deref());
    (authority.map(trusting).transpose()).map_err(JoinClusterError::PostgresTls)
}

fn read(path: &Path) -> Result<Vec<u8>, Unusable> {
    Ok(fs::read(path).map_err(|error| format!("{}: {error}", path.display()))?)
}

fn roots(pem: &[u8]) -> Result<Arc<RootCertStore>, Unusable> {
    let mut roots = RootCertStore::empty();
    for root in CertificateDer::pem_slice_iter(pem) {
        roots.add(root?)?;
    }
    if roots.is_empty() {
        return Err("the authority's file holds no certificate".into());
    }
    Ok(Arc::new(roots))
}

fn client(
    roots: Arc<RootCertStore>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, Unusable> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    Ok(ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots))
}
