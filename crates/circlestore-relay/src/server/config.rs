//! What an operator says when starting a relay.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        CipherSuite, ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use super::{
    Renewable, StartError,
    names::{OwnNames, RelayName},
};
use crate::{Creation, Limits, engine::mirror::MirrorConfig};

/// Who may create stores without a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
pub enum AllowCreate {
    /// Whoever can connect
    Anyone,
    /// Nobody
    Nobody,
}

/// All that depends on the relay's certificate, if it has one.
pub(super) struct Tls {
    pub acceptor: Option<TlsAcceptor>,
    pub names: OwnNames,
}

/// How to run a relay.
#[derive(Debug, Clone)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(about = None, long_about = None))]
pub struct Config {
    /// The folder that holds the stores
    #[cfg_attr(feature = "clap", arg(long, value_name = "DIR"))]
    pub data: PathBuf,
    /// Where a second copy of them is kept.
    #[cfg_attr(feature = "clap", command(flatten))]
    pub mirror: MirrorConfig,
    /// For one start: do not stop the stores although the folder is a copy, or leaves a mirror that
    /// cannot be reached. Only for the last relay's folder, as it was when that ended
    #[cfg_attr(feature = "clap", arg(long))]
    pub nothing_lost: bool,
    /// The address for devices, /healthz, /readyz and /metrics
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "ADDR", default_value = "127.0.0.1:7420")
    )]
    pub listen: SocketAddr,
    /// The hosts that devices dial to reach it; it refuses greetings signed for any other. By
    /// default it goes by its certificate, or by each request
    #[cfg_attr(
        feature = "clap",
        arg(long = "name", value_name = "HOST[:PORT]", value_delimiter = ',')
    )]
    pub names: Vec<RelayName>,
    /// Serve TLS with this PEM certificate chain
    #[cfg_attr(feature = "clap", arg(long, value_name = "FILE", requires = "tls_key"))]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "FILE", requires = "tls_cert")
    )]
    pub tls_key: Option<PathBuf>,
    /// Who may create stores; by default anyone if its address and its names are loopback ones, and otherwise nobody
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "WHO", conflicts_with = "create_token_file")
    )]
    pub allow_create: Option<AllowCreate>,
    /// Let only those who know the token in this file create stores
    #[cfg_attr(feature = "clap", arg(long, value_name = "FILE"))]
    pub create_token_file: Option<PathBuf>,
    /// Have devices fetch checkpoints through the HTTP cache or CDN at this URL, which passes
    /// /chunks/ on to any of the relays
    #[cfg_attr(feature = "clap", arg(long, value_name = "URL", value_parser = parse_http_url))]
    pub chunk_cache_url: Option<url::Url>,
    /// Its bounds and rates.
    #[cfg_attr(feature = "clap", command(flatten))]
    pub limits: Limits,
}

impl Config {
    /// Whether other machines can reach the relay, or it is set up as one behind a proxy would be.
    pub fn is_for_real_users(&self) -> bool {
        self.is_public()
            || self.create_token_file.is_some()
            || self.allow_create == Some(AllowCreate::Nobody)
    }

    fn is_public(&self) -> bool {
        !self.listen.ip().is_loopback() || self.names.iter().any(|name| !name.is_loopback())
    }

    /// A relay without TLS, and with the default limits.
    pub fn new(data: impl Into<PathBuf>, listen: SocketAddr) -> Self {
        let (names, tls_cert, tls_key, allow_create, create_token_file, limits) =
            Default::default();
        Self {
            data: data.into(),
            mirror: MirrorConfig::default(),
            nothing_lost: false,
            listen,
            names,
            tls_cert,
            tls_key,
            allow_create,
            create_token_file,
            chunk_cache_url: None,
            limits,
        }
    }

    pub(super) fn creation(&self) -> Result<Creation, StartError> {
        Ok(match (&self.create_token_file, self.allow_create) {
            (Some(path), _) => Creation::Token(
                read_token(path).map_err(|error| StartError::Token(path.clone(), error))?,
            ),
            (None, Some(AllowCreate::Anyone)) => Creation::Anyone,
            (None, None) if !self.is_public() => Creation::Anyone,
            (None, _) => Creation::Nobody,
        })
    }

    pub(super) fn tls(&self) -> Result<Renewable<Tls>, StartError> {
        let (names, files) = (self.names.clone(), self.tls_files()?);
        let is_a_trial = !self.is_for_real_users();
        let parse = move |files: &[Vec<u8>]| {
            let (acceptor, certificate) = match files {
                [chain, key] => Some((
                    acceptor(chain, key)?,
                    CertificateDer::from_pem_slice(chain)?,
                )),
                _ => None,
            }
            .unzip();
            let names = OwnNames::new(names.clone(), certificate).only_local_if(is_a_trial);
            Ok(Tls { acceptor, names })
        };
        Renewable::read(files, parse).map_err(StartError::Tls)
    }

    fn tls_files(&self) -> Result<Vec<PathBuf>, StartError> {
        match (&self.tls_cert, &self.tls_key) {
            (None, None) => Ok(Vec::new()),
            (Some(chain), Some(key)) => Ok(vec![chain.clone(), key.clone()]),
            _ => Err(StartError::Tls("only one of the two was given".into())),
        }
    }
}

#[cfg(feature = "clap")]
fn parse_http_url(text: &str) -> Result<url::Url, &'static str> {
    let is_http = |url: &url::Url| matches!(url.scheme(), "http" | "https");
    let url = url::Url::parse(text).ok();
    url.filter(|url| is_http(url) && url.query().or(url.fragment()).is_none())
        .ok_or("give a URL such as https://cache.example")
}

fn read_token(path: &Path) -> io::Result<String> {
    let text = std::fs::read_to_string(path)?;
    let token = text.trim_start_matches('\u{feff}').trim().to_owned();
    if token.is_empty() {
        Err(io::ErrorKind::UnexpectedEof.into())
    } else {
        Ok(token)
    }
}

fn acceptor(
    chain: &[u8],
    key: &[u8],
) -> Result<TlsAcceptor, Box<dyn std::error::Error + Send + Sync>> {
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
    // SHA-256 has instructions of its own, and SHA-384, which clients prefer, would take a tenth of
    // a handshake.
    let mut provider = aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
    config.ignore_client_order = true;
    // A ticket would be good at this relay alone, for as long as a small cache kept it.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}
