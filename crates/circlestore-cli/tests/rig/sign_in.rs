//! A sign-in service, and a provider that signs whatever a test asks for. `sdk/conformance/sign-in.mjs` has a real one.

use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use data_encoding::BASE64URL_NOPAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

use super::{Device, Guide, Process, Ran};

pub const CLIENT: &str = "larkspur";

#[derive(Clone)]
pub struct Provider {
    address: SocketAddr,
    key: Arc<Mutex<rcgen::KeyPair>>,
    /// Two logins in one second must not give the same token.
    issued: Arc<AtomicU64>,
}

impl Provider {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let provider = Self {
            address: listener.local_addr().unwrap(),
            key: Arc::new(new_key().into()),
            issued: Arc::default(),
        };
        let serving = provider.clone();
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let path = head.first().and_then(|it| it.split(' ').nth(1));
                let body = serving.document(path.unwrap_or_default());
                let _ = write!(socket, "HTTP/1.0 200 OK\r\n\r\n{body}");
            }
        });
        provider
    }

    fn document(&self, path: &str) -> String {
        match Vec::from_iter(path.split('/'))[..] {
            ["", "token", staff_id, nonce] => self.token(staff_id, nonce),
            ["", "keys"] => {
                let x = self.public_key();
                let signing = json!({ "kty": "OKP", "crv": "Ed25519", "kid": x, "x": x });
                let secret = json!({ "kty": "oct", "kid": "shared", "k": BASE64URL_NOPAD.encode(b"shared") });
                json!({ "keys": [{ "kty": "unheard-of" }, secret, signing] }).to_string()
            }
            _ => {
                json!({ "issuer": self.issuer(), "jwks_uri": self.issuer() + "/keys" }).to_string()
            }
        }
    }

    pub fn issuer(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn public_key(&self) -> String {
        BASE64URL_NOPAD.encode(self.key.lock().unwrap().public_key_raw())
    }

    pub fn change_key(&self) {
        *self.key.lock().unwrap() = new_key();
    }

    pub fn claims(&self, staff_id: &str, nonce: &str) -> Value {
        let now = get_current_timestamp();
        json!({ "iss": self.issuer(), "aud": CLIENT, "sub": staff_id, "nonce": nonce, "iat": now, "exp": now + 3000,
                "jti": self.issued.fetch_add(1, Ordering::Relaxed) })
    }

    pub fn sign(&self, claims: &Value) -> String {
        let mut header = Header::new(Algorithm::EdDSA);
        header.kid = Some(self.public_key());
        let key = EncodingKey::from_ed_der(&self.key.lock().unwrap().serialize_der());
        jsonwebtoken::encode(&header, claims, &key).unwrap()
    }

    pub fn token(&self, staff_id: &str, nonce: &str) -> String {
        self.sign(&self.claims(staff_id, nonce))
    }

    /// A token for the sign-in that is under way in a folder.
    pub fn log_in(&self, staff_id: &str, device: &Device) -> String {
        self.token(staff_id, &device.field(&["sign-in", "nonce"], "nonce"))
    }
}

fn new_key() -> rcgen::KeyPair {
    rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap()
}

/// Dropping it is a `kill -9`.
pub struct Service {
    pub url: String,
    pub process: Process,
}

impl Service {
    pub fn start(gate: &Device, provider: &Provider, flags: &[&str]) -> Self {
        let issuer = provider.issuer();
        let usual = [
            "sign-in",
            "--listen",
            "127.0.0.1:0",
            "--issuer",
            &issuer,
            "--client-id",
            CLIENT,
        ];
        let mut process = gate.spawn(&[&usual, flags].concat());
        process.await_where(|it| it.ends_with('\n'));
        let ready: Value = serde_json::from_str(&process.stdout()).unwrap();
        let url = ready["url"].as_str().unwrap().into();
        Self { url, process }
    }

    #[track_caller]
    pub fn join(&self, device: &Device, token: &str) -> Ran {
        device.run_with_input(&["sign-in", "join", &self.url], token)
    }
}

/// The test starts the service in the guide's place, so that it gets a free port and does not outlive a failure.
pub fn the_guide_is_true(ada: &Device) {
    let start = r#"circlestore -C gate sign-in --issuer "$ISSUER" --client-id larkspur &"#;
    let page = include_str!("../../../../docs/guide/sign-in.md");
    assert!(page.contains(start));
    let page = page.replace(start, "lose_the_relay\nsource login.sh");
    let (provider, mut running) = (Provider::start(), None);
    Guide(page.leak()).follow_around(ada, "", |folder| {
        let gate = Device {
            folder: folder.join("gate"),
        };
        let url = &running.insert(Service::start(&gate, &provider, &[])).url;
        let port = provider.address.port();
        let script = format!(
            r#"SERVICE={url}
               log_in() {{ {{ printf 'GET /token/%s/%s HTTP/1.0\r\n\r\n' "$1" "$2" >&3; tail -n 1 <&3; }} 3<>/dev/tcp/127.0.0.1/{port}; }}"#
        );
        std::fs::write(folder.join("login.sh"), script).unwrap();
    });
}
