//! Places for mirrors. Every S3 server is on loopback, and every relay is given explicit keys.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::Command,
};

use super::{Process, Relay, Site, eventually};

pub struct Mirror {
    pub place: String,
    pub environment: Vec<(&'static str, String)>,
    /// Where its objects are on this machine.
    pub files: PathBuf,
}

impl Mirror {
    pub fn relay(&self, site: &Site, folder: &str) -> Relay {
        let mut relay = Relay::new(site.path(folder)).with(&["--mirror", &self.place]);
        relay.environment = self.environment.clone();
        relay
    }
}

pub fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(inside) => inside.flatten().map(|it| bytes_under(&it.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |it| it.len()),
    }
}

const KEY_ID: &str = "circlestore-test";
pub const SECRET: &str = "circlestore-test-secret";

pub fn at(site: &Site, endpoint: SocketAddr) -> Mirror {
    Mirror {
        place: "s3://bucket/some/prefix".into(),
        environment: vec![
            ("AWS_ENDPOINT_URL", format!("http://{endpoint}")),
            ("AWS_ACCESS_KEY_ID", KEY_ID.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET.into()),
        ],
        files: site.path("s3/bucket"),
    }
}

/// A free port, on an address that no other test is likely to have.
pub fn listen() -> (TcpListener, SocketAddr) {
    let own = Relay::new(Default::default()).address;
    let listener = TcpListener::bind(own).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub fn start_server(site: &Site, address: SocketAddr) -> Process {
    std::fs::create_dir_all(site.path("s3/bucket")).unwrap();
    let mut command = Command::new(std::env::var_os("MINIO").expect("MINIO names no program"));
    command
        .args(["server", "--quiet", "--address", &address.to_string()])
        .arg(site.path("s3"))
        .env_clear()
        .env("HOME", site.path("s3-home"))
        .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
        .envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET)]);
    let mut server = Process::spawn(&mut command);
    eventually("the S3 server is ready", || {
        assert!(!server.has_ended(), "{}", server.stderr());
        let mut answer = String::new();
        let request = format!("GET /minio/health/cluster HTTP/1.0\r\nHost: {address}\r\n\r\n");
        let _ = TcpStream::connect(address).and_then(|mut socket| {
            socket.write_all(request.as_bytes())?;
            socket.read_to_string(&mut answer)
        });
        answer.contains(" 200 ")
    });
    server
}

pub fn with_a_server(story: impl FnOnce(&Site, &Mirror)) {
    let (site, address) = (Site::new(), listen().1);
    let _server = start_server(&site, address);
    story(&site, &at(&site, address));
}
