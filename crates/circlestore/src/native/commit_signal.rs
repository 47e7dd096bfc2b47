//! How the processes that share a folder hear of each other's commits. SQLite cannot tell them.
//!
//! Each process that wants to hear listens on a socket in the folder. A writer connects to those
//! sockets before it commits, and hangs up afterwards. If it is killed in between, the system hangs
//! up for it. So a listener that looks at the database whenever a connection ends misses no commit,
//! and it needs no timer. A folder that is too deep for a socket has [a pipe](super::commit_pipe).

use std::{
    fs::{File, TryLockError},
    io::{self, Seek, SeekFrom, Write},
    net::Shutdown,
    os::{
        fd::{AsFd, AsRawFd},
        unix::{
            fs::FileTypeExt,
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    time::Duration,
};

use circlestore_pages::disk::FileLock;
use circlestore_rows::Entropy;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, SockAddr, Socket, Type};

use super::{
    SystemEntropy,
    commit_pipe::{self, PipeWriter},
    folder::create_private,
};
use crate::storage::CommitNews;

/// Writers hold a shared lock on this file while they commit. Each new socket appends a byte, so
/// its length tells a writer whether to list the sockets again.
const REGISTER: &str = "commit.lock";
const SOCKET_SUFFIX: &str = ".listener";
const COMMIT_PAUSE: Duration = Duration::from_millis(1);
/// How often a pipe's listener looks whether a writer has died in its commit.
const LOOK_IN_A_COMMIT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};
const IS_LINUX: bool = cfg!(any(target_os = "linux", target_os = "android"));

/// One handle's part in the signalling, as a writer and as the maker of its listener.
pub(crate) struct CommitSignal {
    path: PathBuf,
    folder: File,
    register: File,
    own_socket: String,
    others: Mutex<OtherSockets>,
}

#[derive(Default)]
struct OtherSockets {
    /// The register's length when they were listed.
    listed_at: u64,
    names: Vec<String>,
}

/// A commit that is under way. Dropping this tells the listeners that it is over.
pub(crate) struct Committing<'a> {
    signal: &'a CommitSignal,
    connections: Vec<Connection>,
}

enum Connection {
    Socket(Socket),
    Pipe(#[allow(dead_code, reason = "held for its lifetime")] PipeWriter),
}

/// A handle's own socket.
pub(super) struct CommitListener {
    path: PathBuf,
    inlet: Inlet,
    stop: UnixStream,
}

enum Inlet {
    Socket(UnixListener),
    Pipe {
        pipe: File,
        register: File,
        /// Whether a commit was under way when the last wait ended.
        is_in_commit: bool,
    },
}

/// Dropping this ends a listener's present wait, and all later ones.
pub(super) struct ListenerStop(UnixStream);

impl CommitSignal {
    pub(super) fn new(folder: &Path) -> io::Result<Self> {
        let mut name = [0; 6];
        SystemEntropy.fill(&mut name);
        Ok(Self {
            path: folder.into(),
            folder: File::open(folder)?,
            register: open_register(folder)?,
            own_socket: data_encoding::HEXLOWER.encode(&name) + SOCKET_SUFFIX,
            others: Mutex::default(),
        })
    }

    /// Call it just before a commit. It never waits for a listener, and never fails the commit.
    pub fn begin(&self) -> Committing<'_> {
        // This fails only in the instant when a listener, whose socket is there already, looks.
        let _ = self.register.try_lock_shared();
        let mut others = self.others.lock();
        let listed_at = self.registrations().unwrap_or(0);
        if listed_at != others.listed_at
            && let Ok(names) = self.list_sockets()
        {
            *others = OtherSockets { listed_at, names };
        }
        let mut connections = Vec::new();
        others.names.retain(|name| match self.connect(name) {
            Ok(Some(connection)) => {
                connections.push(connection);
                true
            }
            Ok(None) => std::fs::remove_file(self.path.join(name)).is_err(),
            // A listener whose queue is full has enough to wake it.
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        });
        Committing {
            signal: self,
            connections,
        }
    }

    /// Tells every handle that the folder has a new socket.
    pub(super) fn register(&self) -> io::Result<()> {
        (&self.register).write_all(b".")
    }

    /// How many times any handle has done that.
    pub(super) fn registrations(&self) -> io::Result<u64> {
        // This is the cheapest way to ask for its length. Writes to it append wherever it points.
        (&self.register).seek(SeekFrom::End(0))
    }

    /// Makes this handle's socket, which hears of every commit that begins from now on.
    pub(super) fn listen(&self) -> io::Result<(CommitListener, ListenerStop)> {
        self.listen_on(|name| {
            let socket = UnixListener::bind(self.address(name));
            socket.map(Inlet::Socket).or_else(|_| self.make_pipe(name))
        })
    }

    fn make_pipe(&self, name: &str) -> io::Result<Inlet> {
        Ok(Inlet::Pipe {
            register: File::open(self.path.join(REGISTER))?,
            pipe: commit_pipe::create(&self.path.join(name))?,
            is_in_commit: false,
        })
    }

    fn listen_on(
        &self,
        make: impl FnOnce(&str) -> io::Result<Inlet>,
    ) -> io::Result<(CommitListener, ListenerStop)> {
        // It gets its name only once it listens, or a writer could take it for a dead one's.
        let unnamed = self.own_socket.replace(SOCKET_SUFFIX, ".new");
        let (stop, stopper) = UnixStream::pair()?;
        let mut listener = CommitListener {
            inlet: make(&unnamed)?,
            path: self.path.join(unnamed),
            stop,
        };
        std::fs::rename(&listener.path, self.path.join(&self.own_socket))?;
        listener.path.set_file_name(&self.own_socket);
        self.register()?;
        Ok((listener, ListenerStop(stopper)))
    }

    /// Waits until no commit that began before [`Self::listen`] can still be under way, or until
    /// `is_stopped`.
    pub(super) fn await_earlier_commits(&self, is_stopped: impl Fn() -> bool) {
        let Ok(register) = File::open(self.path.join(REGISTER)) else {
            return;
        };
        while matches!(register.try_lock(), Err(TryLockError::WouldBlock)) && !is_stopped() {
            std::thread::sleep(COMMIT_PAUSE);
        }
    }

    /// Returns `None` if the listener's process has died.
    fn connect(&self, name: &str) -> io::Result<Option<Connection>> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        let Err(error) = SockAddr::unix(self.address(name)).and_then(|it| socket.connect(&it))
        else {
            return Ok(Some(Connection::Socket(socket)));
        };
        let path = self.path.join(name);
        if std::fs::metadata(&path)?.file_type().is_fifo() {
            Ok(PipeWriter::begin(&path)?.map(Connection::Pipe))
        } else if IS_LINUX && error.kind() == io::ErrorKind::ConnectionRefused {
            // Other systems say the same of a process that is only suspended.
            Ok(None)
        } else {
            Err(error)
        }
    }

    /// A socket's path may have only about 100 bytes. Linux has a short one for any open folder.
    fn address(&self, name: &str) -> PathBuf {
        let path = self.path.join(name);
        if IS_LINUX && SockAddr::unix(&path).is_err() {
            format!("/proc/self/fd/{}/{name}", self.folder.as_raw_fd()).into()
        } else {
            path
        }
    }

    fn list_sockets(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in std::fs::read_dir(&self.path)? {
            let name = entry?.file_name().into_string().ok();
            names.extend(name.filter(|it| it.ends_with(SOCKET_SUFFIX) && *it != self.own_socket));
        }
        Ok(names)
    }
}

/// A file that every folder has, and that SQLite never locks.
pub(super) fn open_register(folder: &Path) -> io::Result<File> {
    create_private(&folder.join(REGISTER))
}

/// Whether a file of this name is the register, or a listener's socket.
pub(super) fn is_own_name(name: &str) -> bool {
    let is_random = |it: &str| it.len() == 12 && it.bytes().all(|byte| byte.is_ascii_hexdigit());
    name == REGISTER || name.strip_suffix(SOCKET_SUFFIX).is_some_and(is_random)
}

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        // Closing alone would not show while a forked child has the socket too.
        for connection in &self.connections {
            if let Connection::Socket(socket) = connection {
                let _ = socket.shutdown(Shutdown::Both);
            }
        }
        let _ = self.signal.register.unlock();
    }
}

impl CommitListener {
    /// Waits until another handle's commit may have ended, or this listener is stopped.
    pub fn wait(&mut self) -> io::Result<()> {
        match &mut self.inlet {
            Inlet::Socket(socket) => {
                if await_readable(socket, &self.stop, None)? {
                    // A writer sends nothing, so its connection is readable only once it has ended.
                    await_readable(&socket.accept()?.0, &self.stop, None)?;
                }
            }
            Inlet::Pipe {
                pipe,
                register,
                is_in_commit,
            } => {
                await_readable(pipe, &self.stop, is_in_commit.then_some(&LOOK_IN_A_COMMIT))?;
                // In this order, a commit that the lock does not show has ended or has a byte to come.
                commit_pipe::drain(pipe);
                *is_in_commit = register.try_lock().is_err();
                register.unlock()?;
            }
        }
        Ok(())
    }
}

/// Returns false if it was stopped instead.
fn await_readable(
    file: &impl AsFd,
    stop: &UnixStream,
    patience: Option<&Timespec>,
) -> io::Result<bool> {
    let mut both = [
        PollFd::new(stop, PollFlags::IN),
        PollFd::new(file, PollFlags::IN),
    ];
    rustix::io::retry_on_intr(|| poll(&mut both, patience))?;
    Ok(both[0].revents().is_empty())
}

impl Drop for CommitListener {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.path);
    }
}

impl Drop for ListenerStop {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

impl CommitNews for CommitSignal {
    fn begin_commit(&self) -> Box<dyn Send + '_> {
        Box::new(self.begin())
    }

    fn is_nobody_committing(&self) -> bool {
        let register = File::open(self.path.join(REGISTER)).map(FileLock::from);
        register.is_ok_and(|it| it.try_lock().is_ok())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn two_handles(folder: &Path) -> [CommitSignal; 2] {
        [(); 2].map(|()| CommitSignal::new(folder).unwrap())
    }

    #[test]
    fn a_listener_wakes_when_a_writer_dies_in_its_commit_however_deep_the_folder() {
        let root = tempfile::tempdir().unwrap();
        for folder in [root.path().into(), root.path().join("deep".repeat(50))] {
            std::fs::create_dir_all(&folder).unwrap();
            let [reader, writer] = two_handles(&folder);
            let ((mut listener, _stop), (woke, woken)) =
                (reader.listen().unwrap(), mpsc::channel());
            std::thread::spawn(move || woke.send(listener.wait().is_ok()));
            let mut committing = writer.begin();
            assert!(woken.recv_timeout(Duration::from_millis(100)).is_err());
            // This is all that the system does for a process that is killed.
            committing.connections.clear();
            assert_eq!(woken.recv_timeout(Duration::from_secs(60)), Ok(true));
        }
    }

    fn is_in_commit(listener: &CommitListener) -> bool {
        matches!(
            listener.inlet,
            Inlet::Pipe {
                is_in_commit: true,
                ..
            }
        )
    }

    #[test]
    fn a_pipes_listener_has_a_timer_only_until_the_commit_ends_or_its_writer_dies() {
        let folder = tempfile::tempdir().unwrap();
        let [reader, writer] = two_handles(folder.path());
        let (mut listener, _stop) = reader.listen_on(|name| reader.make_pipe(name)).unwrap();
        for dies in [false, true] {
            let committing = writer.begin();
            listener.wait().unwrap();
            assert!(is_in_commit(&listener));
            if dies {
                std::mem::forget(committing);
                writer.register.unlock().unwrap();
            } else {
                drop(committing);
            }
            listener.wait().unwrap();
            assert!(!is_in_commit(&listener));
        }
    }

    #[test]
    fn a_full_pipe_holds_up_no_commit_and_a_dead_listeners_pipe_is_removed() {
        let folder = tempfile::tempdir().unwrap();
        let [reader, writer] = two_handles(folder.path());
        let (suspended, _stop) = reader.listen_on(|name| reader.make_pipe(name)).unwrap();
        let dead = folder.path().join(format!("dead{SOCKET_SUFFIX}"));
        drop(commit_pipe::create(&dead).unwrap());
        (0..40_000).for_each(|_| drop(writer.begin()));
        assert!(suspended.path.exists() && !dead.exists());
    }

    #[test]
    fn a_handles_own_commits_do_not_wake_its_listener() {
        let folder = tempfile::tempdir().unwrap();
        let signal = CommitSignal::new(folder.path()).unwrap();
        let _listener = signal.listen().unwrap();
        assert!(signal.begin().connections.is_empty());
    }

    #[test]
    fn a_suspended_listener_holds_up_no_commit_and_a_dead_ones_socket_is_removed() {
        let folder = tempfile::tempdir().unwrap();
        let [reader, writer] = two_handles(folder.path());
        let (suspended, _stop) = reader.listen().unwrap();
        let dead = folder.path().join(format!("dead{SOCKET_SUFFIX}"));
        drop(UnixListener::bind(&dead).unwrap());
        (0..10_000).for_each(|_| drop(writer.begin()));
        assert!(suspended.path.exists() && dead.exists() != IS_LINUX);
    }

    #[test]
    fn a_listener_can_be_stopped_while_a_writer_is_suspended_in_its_commit() {
        let folder = tempfile::tempdir().unwrap();
        let [reader, writer] = two_handles(folder.path());
        let (mut listener, stop) = reader.listen().unwrap();
        let _committing = writer.begin();
        let waiting = std::thread::spawn(move || listener.wait());
        drop(stop);
        waiting.join().unwrap().unwrap();
    }

    #[test]
    fn a_new_listener_waits_for_a_commit_that_began_without_it() {
        let folder = tempfile::tempdir().unwrap();
        let [reader, writer] = two_handles(folder.path());
        let committing = Mutex::new(Some(writer.begin()));
        let _listener = reader.listen().unwrap();
        reader.await_earlier_commits(|| committing.lock().take().is_none());
        assert!(committing.lock().is_none());
    }
}
