//! A call that waits ends by its own event, and with what is true by then.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::Duration,
};

use circlestore::{AwaitedItem, ItemState};

use crate::agency::{Agency, run, sync};

/// An address that leads to the relay, and holds back each message.
fn distant(relay: SocketAddr) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for near in listener.incoming().map(Result::unwrap) {
            let far = TcpStream::connect(relay).unwrap();
            for ends in [[&near, &far], [&far, &near]] {
                let [mut from, mut to] = ends.map(|it| it.try_clone().unwrap());
                thread::spawn(move || {
                    let mut bytes = vec![0; 1 << 16];
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        thread::sleep(Duration::from_millis(100));
                        let _ = to.write_all(&bytes[..count]);
                    }
                });
            }
        }
    });
    url
}

#[test]
fn a_sync_returns_while_further_ones_keep_coming() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    ben.set_relays(&[distant(agency.relay_address())]).unwrap();
    let _following = ben.follow();
    sync(&ben);
    thread::scope(|scope| {
        let first = scope.spawn(|| sync(&ben));
        let has_returned = (0..500).any(|_| {
            scope.spawn(|| sync(&ben));
            thread::sleep(Duration::from_millis(50));
            first.is_finished()
        });
        assert!(has_returned);
    });
}

#[test]
fn an_awaited_write_is_known_to_have_applied_after_it_has_left_the_outbox() {
    let agency = Agency::new();
    let (ada, awaited) = (&agency.ada, AwaitedItem::default());
    let write = run(ada, "INSERT INTO patient (mrn, name) VALUES ('1', '')", &[]);
    let hearing = awaited.clone();
    let _events = ada.subscribe(move |event| hearing.hear(event));
    let state = || awaited.look_up(ada, write).unwrap().state;
    assert_eq!(state(), ItemState::Pending);
    sync(ada);
    assert!(ada.dismiss(write).unwrap());
    assert_eq!(state(), ItemState::Applied);
    assert!(awaited.has_left_the_outbox());
}

#[test]
fn a_stale_read_is_noticed_although_the_connection_was_replaced_while_its_write_waited() {
    let agency = Agency::new();
    agency.admit(0..1);
    let (ben, other) = (agency.hire("Ben"), agency.open_again("Ben"));
    ben.set_dormant(true);
    let update = "UPDATE patient SET name = name || '!'";
    for _ in 0..5 {
        let mut stale = ben.begin_deferred().unwrap();
        stale.execute("SELECT name FROM patient", &[]).unwrap();
        run(&other, update, &[]);
        let blocking = other.begin().unwrap();
        thread::scope(|scope| {
            // The query gets its turn once the write waits, and a dormant device closes its connection after each use.
            scope.spawn(|| {
                ben.query("SELECT 1", &[]).unwrap();
                drop(blocking);
            });
            assert_eq!(stale.execute(update, &[]).unwrap_err().name(), "Busy");
        });
    }
}

#[test]
fn a_sync_outwaits_a_follower_that_is_too_busy_to_answer() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let _following = ben.follow();
    sync(&ben);
    let (began, has_begun) = std::sync::mpsc::channel();
    let _busy = ben.subscribe(move |event| {
        if matches!(event, circlestore::Event::Decided { .. }) && began.send(()).is_ok() {
            thread::sleep(circlestore::Rotation::SYNC_PATIENCE + Duration::from_secs(2));
        }
    });
    agency.admit(0..1);
    has_begun.recv().unwrap();
    drop(has_begun);
    ben.sync(None).unwrap();
}
