//! Checking an ID token against the keys that its provider publishes (OpenID Connect Core, section 3.1.3.7).

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use circlestore::{Options, fetch_for_sign_in as fetch, sign_in::SignInRefusal};
use jsonwebtoken::{
    AlgorithmFamily, DecodingKey, Validation, dangerous::insecure_decode_claims, errors::ErrorKind,
    get_current_timestamp,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{CommandFailure, Result};

/// How far the provider's clock may be from this one.
const LEEWAY_S: u64 = 60;
/// Some providers' tokens last for a day or more, and a sign-in follows its login at once.
const OLDEST_TOKEN_S: u64 = 60 * 60;
/// No token is accepted for longer than this after it was first seen.
pub const LONGEST_USE_S: u64 = OLDEST_TOKEN_S + 2 * LEEWAY_S;
/// A key that the provider has withdrawn is trusted for no longer than this.
const KEYS_LAST: Duration = Duration::from_secs(5 * 60);
/// Anyone can send a token that names an unknown key, and each must not cost the provider a request.
const FETCHES_APART: Duration = Duration::from_secs(1);

type Claims = Map<String, Value>;

pub struct Provider {
    pub issuer: String,
    pub client_ids: Vec<String>,
    /// The claim that has the staff id.
    pub claim: String,
    pub options: Options,
    pub keys: KeyCache,
}

/// What a good token says.
pub struct Login {
    pub staff_id: String,
    pub nonce: String,
    pub token_hash: blake3::Hash,
}

#[derive(Default)]
pub struct KeyCache {
    latest: Mutex<Option<Arc<Keys>>>,
    /// When the last fetch ended, and whether it succeeded. Whoever fetches holds the lock.
    last_fetch: Mutex<Option<(Instant, bool)>>,
}

struct Keys {
    asked_at: Instant,
    keys: Vec<(Option<String>, DecodingKey)>,
}

impl Keys {
    fn named(&self, id: Option<&str>) -> impl Iterator<Item = &DecodingKey> {
        let keys = self.keys.iter();
        (keys.filter(move |(own, _)| id.is_none() || own.as_deref() == id)).map(|(_, key)| key)
    }
}

impl Provider {
    pub fn check(&self, token: &str) -> Result<Login> {
        let require = |holds: bool, refusal| holds.then_some(()).ok_or(refusal);
        require(
            token.len() <= SignInRefusal::TOKEN_BYTES,
            SignInRefusal::TooLarge,
        )?;
        // This only chooses the refusal: another provider's token would otherwise fail for its signature.
        let unverified: Claims =
            insecure_decode_claims(token).map_err(|_| SignInRefusal::Malformed)?;
        let issuer = text(&unverified, "iss").ok_or(SignInRefusal::Malformed)?;
        require(issuer == self.issuer, SignInRefusal::ForeignIssuer)?;

        let claims = self.verify(token)?;
        let is_ours = |id: &str| self.client_ids.iter().any(|it| it == id);
        let is_for_us = match (claims.get("azp"), claims["aud"].as_array()) {
            (Some(party), _) => party.as_str().is_some_and(is_ours),
            (None, Some(all)) => all.iter().all(|it| it.as_str().is_some_and(is_ours)),
            (None, None) => true,
        };
        require(is_for_us, SignInRefusal::ForeignAudience)?;
        let issued = claims.get("iat").and_then(Value::as_f64);
        let (issued, now) = (
            issued.ok_or(SignInRefusal::Malformed)? as u64,
            get_current_timestamp(),
        );
        let recent = now.saturating_sub(OLDEST_TOKEN_S)..=now + LEEWAY_S;
        require(recent.contains(&issued), SignInRefusal::Expired)?;
        Ok(Login {
            token_hash: blake3::hash(token.as_bytes()),
            nonce: text(&claims, "nonce")
                .ok_or(SignInRefusal::WrongNonce)?
                .into(),
            staff_id: self.staff_id(&claims).ok_or(SignInRefusal::NoStaffId)?,
        })
    }

    /// Many providers let a user type in any address or number, and say in a second claim whether it is hers.
    fn staff_id(&self, claims: &Claims) -> Option<String> {
        let is_verified = match claims.get(&format!("{}_verified", self.claim)) {
            Some(flag) => *flag == true || *flag == "true",
            None => !matches!(&*self.claim, "email" | "phone_number"),
        };
        match claims.get(&self.claim).filter(|_| is_verified)? {
            Value::String(id) => Some(id.clone()),
            id => Some(id.as_u64()?.to_string()),
        }
    }

    fn verify(&self, token: &str) -> Result<Claims> {
        // The header of an unsigned token does not parse.
        let header = jsonwebtoken::decode_header(token).map_err(|_| SignInRefusal::Unsigned)?;
        let mut rules = Validation::new(header.alg);
        (rules.leeway, rules.validate_nbf) = (LEEWAY_S, true);
        rules.set_required_spec_claims(&["exp", "iss", "aud", "sub"]);
        rules.set_issuer(&[&self.issuer]);
        rules.set_audience(&self.client_ids);
        let (id, keys) = (
            header.kid.as_deref(),
            self.keys_with(header.kid.as_deref())?,
        );
        for key in keys
            .named(id)
            .filter(|it| it.family() == header.alg.family())
        {
            let refusal =
                match jsonwebtoken::decode(token, key, &rules).map_err(|it| it.into_kind()) {
                    Ok(verified) => return Ok(verified.claims),
                    Err(ErrorKind::ExpiredSignature | ErrorKind::ImmatureSignature) => {
                        SignInRefusal::Expired
                    }
                    Err(ErrorKind::InvalidAudience) => SignInRefusal::ForeignAudience,
                    Err(
                        ErrorKind::MissingRequiredClaim(_)
                        | ErrorKind::InvalidClaimFormat(_)
                        | ErrorKind::Json(_),
                    ) => SignInRefusal::Malformed,
                    Err(_) => continue,
                };
            return Err(refusal.into());
        }
        Err(SignInRefusal::Unsigned.into())
    }

    /// The provider's keys. They are fetched again if they are old, or lack this one, as after a rotation.
    fn keys_with(&self, id: Option<&str>) -> Result<Arc<Keys>> {
        let arrived = Instant::now();
        let latest = || (self.keys.latest.lock()).unwrap_or_else(PoisonError::into_inner);
        let will_do = |it: &Arc<Keys>| {
            it.asked_at >= arrived
                || it.asked_at.elapsed() < KEYS_LAST && it.named(id).next().is_some()
        };
        if let Some(keys) = latest().clone().filter(will_do) {
            return Ok(keys);
        }
        let mut last_fetch = (self.keys.last_fetch.lock()).unwrap_or_else(PoisonError::into_inner);
        // All who have waited for one fetch share its outcome.
        if let Some(keys) = latest().clone().filter(will_do) {
            return Ok(keys);
        }
        if let Some((ended, succeeded)) = *last_fetch {
            if !succeeded && ended >= arrived {
                return Err(SignInRefusal::Unavailable.into());
            }
            std::thread::sleep(FETCHES_APART.saturating_sub(ended.elapsed()));
        }
        let fetched = self.fetch_keys().map(Arc::new);
        *last_fetch = Some((Instant::now(), fetched.is_ok()));
        fetched.inspect(|keys| *latest() = Some(keys.clone()))
    }

    /// Fails if the provider cannot be used, so that a wrong address shows at the start.
    pub fn discover(&self) -> Result<()> {
        self.keys_with(None).map(drop)
    }

    fn fetch_keys(&self) -> Result<Keys> {
        #[derive(Deserialize)]
        struct Configuration {
            issuer: String,
            jwks_uri: String,
        }
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Value>,
        }

        let asked_at = Instant::now();
        let base = self.issuer.trim_end_matches('/');
        let Configuration { issuer, jwks_uri } =
            self.document(&format!("{base}/.well-known/openid-configuration"))?;
        if issuer != self.issuer {
            let problem = format!("it calls itself {issuer:?}, and --issuer must be exactly that");
            return Err(CommandFailure::Provider(problem));
        }
        let KeySet { keys } = self.document(&jwks_uri)?;
        let usable = |key: Value| {
            let is_for_signing = key.get("use").is_none_or(|it| it == "sig");
            let id = key.get("kid").and_then(Value::as_str).map(String::from);
            let key = DecodingKey::from_jwk(&serde_json::from_value(key).ok()?).ok()?;
            // Whoever can read a published secret can sign with it.
            (is_for_signing && key.family() != AlgorithmFamily::Hmac).then_some((id, key))
        };
        let keys = Vec::from_iter(keys.into_iter().filter_map(usable));
        match keys.is_empty() {
            true => Err(CommandFailure::Provider(format!(
                "{jwks_uri} has no public key for signatures"
            ))),
            false => Ok(Keys { asked_at, keys }),
        }
    }

    fn document<T: DeserializeOwned>(&self, url: &str) -> Result<T> {
        serde_json::from_slice(&fetch(url, None, &self.options)?).map_err(|error| {
            CommandFailure::Provider(format!(
                "{url} is not what a provider serves there ({error})"
            ))
        })
    }
}

fn text<'a>(claims: &'a Claims, name: &str) -> Option<&'a str> {
    claims.get(name)?.as_str()
}
