//! The receiving half of a live session. Signatures are verified here, so that they spread over
//! cores and relays.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{
    Denial, DeviceId, Entry, PublicKeys, Rosters, StoreId, Submission, UserId, VerifiedEntry,
    WriteId, WriteKind,
    codec::{decode, encode},
    file::{FileReply, FileRequest},
    limits,
    message::{CloseReason, Hello, Refusal, ToDevice, ToRelay},
};
use futures_util::{FutureExt, Stream, StreamExt, TryFutureExt};
use tokio::sync::mpsc::{self, error::TrySendError};

use super::{
    End,
    chunks::ChunkDesk,
    files::FileDesk,
    parted,
    pieces::IncomingUpload,
    replies::{AwaitedAnswer, ChunkReply, Lane, Question, Replies},
    resting::RestingDevice,
};
use crate::{
    fanout::Downlink,
    host::millis,
    limits::Limit,
    rates::{UserRate, Work},
    scheduler::{Claim, Class},
    sequencer::{Holding, PendingAnswer, RelayLoad, Request, SequencerAnswer},
    sightings::Visit,
    store::Store,
    trimming::hold_trim_point,
};

/// The most that one takes: a tag, and two numbers of variable length.
const ACKNOWLEDGEMENT_BYTES: usize = 16;

pub(super) struct Requests {
    store: Arc<Store>,
    device: DeviceId,
    keys: PublicKeys,
    rate: Arc<UserRate>,
    desk: ChunkDesk,
    /// Most sessions never need it.
    files: OnceLock<Box<FileDesk>>,
    upload: IncomingUpload,
    downlink: Arc<Downlink>,
    /// An audit's session has none.
    visit: Option<Visit>,
    questions: mpsc::Sender<Question>,
    answers: mpsc::Sender<AwaitedAnswer<Box<ToDevice>>>,
    chunks: mpsc::Sender<AwaitedAnswer<ChunkReply>>,
}

/// What a request comes to.
enum Handled {
    Reply(AwaitedAnswer<Box<ToDevice>>),
    /// It needs no answer, or is waiting among the requests for data.
    Done,
    End(Sequel),
}

/// What follows a session that its device has ended, on the same connection.
pub(super) enum Sequel {
    /// With the message that it came in.
    Hello(Box<Hello>, Bytes),
    Rest(Box<RestingDevice>),
}

impl Requests {
    pub fn new(store: Arc<Store>, hello: &Hello, downlink: Arc<Downlink>) -> (Self, Replies) {
        let keys = hello.keys;
        let ((answers, answers_lane), (chunks, chunks_lane)) = (Lane::new(), Lane::new());
        let (questions, questions_lane) = mpsc::channel(limits::IN_FLIGHT_ENTRIES);
        let user = store
            .log
            .view()
            .state
            .rosters()
            .store()
            .acting_user(keys.id(), Rosters::NOW)
            .ok();
        let rate = store.log.rates().of(user);
        let desk = ChunkDesk::new(store.log.clone(), keys.id(), rate.clone());
        let is_syncing = user.is_some() && !hello.rosters_only;
        let visit = is_syncing.then(|| store.sightings.begin_visit(hello, downlink.clone()));
        let requests = Self {
            visit,
            store,
            device: keys.id(),
            keys,
            rate,
            desk,
            files: OnceLock::new(),
            upload: IncomingUpload::default(),
            downlink,
            questions,
            answers,
            chunks,
        };
        (
            requests,
            Replies {
                answers: answers_lane,
                questions: questions_lane,
                chunks: chunks_lane,
            },
        )
    }

    pub fn caller(&self) -> (StoreId, Option<UserId>) {
        (self.store.log.id(), self.rate.user())
    }

    /// Reads no further while the user is over a rate, or the device has too many requests
    /// unanswered. Returns once the device has ended the session.
    pub async fn run(self, mut incoming: impl Stream<Item = Bytes> + Unpin) -> Result<Sequel, End> {
        while let Some(message) = incoming.next().await {
            if self.take_acknowledgement(&message) {
                continue;
            }
            let host = self.store.log.context().host();
            let read_at = host.now();
            let Ok(place) = self.answers.reserve().await else {
                return std::future::pending().await;
            };
            match Box::pin(self.handle(message)).await? {
                Handled::Reply(reply) => place.send(reply),
                Handled::Done => {}
                Handled::End(sequel) => return Ok(sequel),
            }
            // No message is read only to be held.
            drop(self.answers.reserve().await);
            self.downlink.note_unread(host.now() - read_at);
        }
        Err(End::Silent)
    }

    /// Whether the message acknowledges a probe. The relay asked for that, so it counts against no
    /// rate.
    fn take_acknowledgement(&self, message: &[u8]) -> bool {
        let short = Some(message).filter(|it| it.len() <= ACKNOWLEDGEMENT_BYTES);
        let Some(Ok(ToRelay::Acknowledge { probe, busy_ms })) = short.map(decode) else {
            return false;
        };
        if !self.downlink.is_awaiting(probe) {
            return false;
        }
        let busy = Duration::from_millis(busy_ms.into());
        let context = self.store.log.context();
        let (late, now) = (context.host().lateness(), context.host().now());
        (context.scheduler()).note_arrived(self.downlink.take_flights(probe));
        if let Some(sample) = self.downlink.acknowledge(probe, busy, late, now) {
            self.store.fan_out.note_delay(sample);
        }
        true
    }

    async fn handle(&self, message: Bytes) -> Result<Handled, CloseReason> {
        let log = &self.store.log;
        self.rate
            .pace_message(message.len(), log.context(), log.id())
            .await;
        self.downlink.note_received(message.len());
        let later = async |question| {
            self.queue_for_data(&self.questions, question).await;
            Ok(Handled::Done)
        };
        let (request, bytes) = self.read(&message)?;
        Ok(Handled::Reply(match request {
            ToRelay::Piece {
                upload,
                offset,
                bytes,
            } => {
                let reply = (self.upload).add((log, self.device), upload, offset, &bytes)?;
                async { Ok(reply.into()) }.boxed()
            }
            ToRelay::File(request) => return self.handle_file(request).await,
            ToRelay::Hello(hello) => return Ok(Handled::End(Sequel::Hello(hello, message))),
            ToRelay::Rest(position) => {
                let resting = RestingDevice::new(self.store.clone(), self.device, position);
                return Ok(Handled::End(Sequel::Rest(resting.into())));
            }
            ToRelay::Submit {
                attempt,
                queued,
                folded,
                submission,
            } => {
                self.downlink.note_outbox_moves();
                let is_paced =
                    queued && submission.entry.write().is_some_and(|write| write.in_store);
                let work = Work::of_entry(
                    &submission.entry,
                    bytes,
                    log.view().state.rosters(),
                    log.context().limits(),
                );
                let may_pass = self.rate.lets_revocation_pass(
                    self.device,
                    &submission,
                    log.view().state.rosters(),
                    log.context().host().now(),
                );
                if !may_pass {
                    log.rates()
                        .pace_work(&self.rate, work, log.context(), log.id())
                        .await;
                }
                if let Some(busy) = self.put_off(&submission.entry, work, bytes) {
                    let reply = reply_to(busy, attempt, submission.entry.stamp.id);
                    return Ok(Handled::Reply(async { Ok(reply.into()) }.boxed()));
                }
                let class = if queued { Class::Queued } else { Class::Saving };
                let (id, load) = (
                    submission.entry.stamp.id,
                    self.load(if is_paced { bytes } else { 0 }),
                );
                let answer = (self.submit((attempt, class), submission, folded, load)).await;
                match self.files.get() {
                    Some(files) => files.claim_once_saved(id, answer),
                    None => answer,
                }
            }
            ask @ (ToRelay::AskReservation | ToRelay::AskCircleReservation(_)) => {
                let request = match ask {
                    ToRelay::AskCircleReservation(circle) => {
                        Request::AskCircleReservation(self.device, circle)
                    }
                    _ => Request::AskReservation(self.device),
                };
                log.rates()
                    .pace_work(
                        &self.rate,
                        Work::of_bytes(message.len(), log.context().limits()),
                        log.context(),
                        log.id(),
                    )
                    .await;
                await_answer(
                    self.store.sequencer.ask(request).await,
                    0,
                    WriteId::default(),
                )
            }
            ToRelay::Fetch { circle, after } => {
                return later(Question::Fetch {
                    circle,
                    after,
                    through: None,
                })
                .await;
            }
            ToRelay::FetchBetween {
                circle,
                after,
                through,
            } => {
                return later(Question::Fetch {
                    circle,
                    after,
                    through: Some(through),
                })
                .await;
            }
            ToRelay::Survey { audience, terms } if terms.refused.len() <= limits::REFUSED => {
                return later(Question::Survey(audience, terms.into())).await;
            }
            ToRelay::SurveyGaps { gaps, through } if gaps.len() <= limits::SURVEYED_GAPS => {
                return later(Question::SurveyGaps(gaps, through)).await;
            }
            ToRelay::Audit {
                trail,
                after,
                through,
            } => {
                return later(Question::Audit {
                    trail,
                    after,
                    through,
                })
                .await;
            }
            ToRelay::OutboxWaits => {
                self.downlink.note_outbox_waits(log.head().position);
                return Ok(Handled::Done);
            }
            ToRelay::AppSchema(schema) => {
                self.visit.iter().for_each(|it| it.note_schema(schema));
                return Ok(Handled::Done);
            }
            ToRelay::AskSightings => {
                let is_admin = |user| log.view().state.rosters().store().is_admin(user);
                let (may_ask, mut sightings) = (self.rate.user().is_some_and(is_admin), None);
                // They are read here, so that a session has one such request under way at most.
                if may_ask {
                    let all = self.store.sightings.all().await;
                    sightings = Some(all.or(Err(CloseReason::Unavailable))?);
                }
                async { Ok(ToDevice::Sightings(sightings).into()) }.boxed()
            }
            // Its probe was forgotten, or never sent.
            ToRelay::Acknowledge { .. } => return Ok(Handled::Done),
            ToRelay::Report(report) => parted::report(&self.store, self.keys, report)
                .await
                .or(Err(CloseReason::Unavailable))?,
            ToRelay::Ping(token) => {
                let log = self.store.log.clone();
                async move {
                    let head = log.true_head().await?.position;
                    let unix_ms = log.context().host().unix_ms();
                    Ok(ToDevice::Pong {
                        token,
                        head,
                        unix_ms,
                    }
                    .into())
                }
                .boxed()
            }
            other => {
                return self.handle_chunk(other).await.map(|()| Handled::Done);
            }
        }))
    }

    /// The request in a message, and its size. A write that has come in pieces counts as if it had come whole.
    fn read(&self, message: &Bytes) -> Result<(ToRelay, usize), CloseReason> {
        match decode(message).or(Err(CloseReason::BadMessage))? {
            ToRelay::SubmitUploaded {
                attempt,
                queued,
                folded,
                write,
            } => {
                let bytes = message.len() + write.upload.length as usize;
                let (submission, claims) = self.upload.finish(write)?;
                if let Some(files) = self.files.get() {
                    files.announce_more(submission.entry.stamp.id, claims);
                }
                let whole = ToRelay::Submit {
                    attempt,
                    queued,
                    folded,
                    submission,
                };
                Ok((whole, bytes))
            }
            request => Ok((request, message.len())),
        }
    }

    async fn handle_file(&self, request: FileRequest) -> Result<Handled, CloseReason> {
        let open = || FileDesk::new(self.store.log.clone(), self.device, self.rate.clone()).into();
        let desk = self.files.get_or_init(open);
        let (reply, handled) = match request {
            FileRequest::Check(files) => (Some(desk.check(files).await?), Handled::Done),
            FileRequest::Get(file, hash) => (Some(desk.get(file, hash)), Handled::Done),
            FileRequest::Announce(write, claims) => {
                return desk.announce((write, claims)).map(|()| Handled::Done);
            }
            FileRequest::Piece { bytes, ends } => {
                let received = async { Ok(ToDevice::File(FileReply::Received).into()) };
                let received = Handled::Reply(received.boxed());
                (desk.add(&bytes, ends).await?, received)
            }
        };
        if let Some(reply) = reply {
            self.queue_for_data(&self.chunks, reply).await;
        }
        Ok(handled)
    }

    async fn handle_chunk(&self, request: ToRelay) -> Result<(), CloseReason> {
        let reply = match request {
            ToRelay::GetChunk { audience, hash } => {
                self.desk.clone().get(audience, hash).err_into().boxed()
            }
            ToRelay::Handover(_, request) => {
                let answer = super::handovers::answer(self.store.log.clone(), self.device, request);
                let encoded = |reply| Ok(Bytes::from(encode(&ToDevice::Handover(reply))).into());
                answer.map(encoded).boxed()
            }
            ToRelay::PutChunk(bytes) if bytes.len() <= limits::CHUNK_BYTES => {
                let kept = self
                    .desk
                    .put(bytes)
                    .await
                    .map_ok(|answer| Bytes::from(encode(&answer)).into());
                kept.map_err(|_| CloseReason::Unavailable.into()).boxed()
            }
            _ => return Err(CloseReason::BadMessage),
        };
        self.queue_for_data(&self.chunks, reply).await;
        Ok(())
    }

    /// A full queue empties only as data is sent, and the acknowledgements that would give credit
    /// for it are behind this request. So flow control is off until there is room.
    async fn queue_for_data<T>(&self, queue: &mpsc::Sender<T>, request: T) {
        if let Err(TrySendError::Full(request)) = queue.try_send(request) {
            self.downlink.set_reading(false);
            let _ = queue.send(request).await;
            self.downlink.set_reading(true);
        }
    }

    /// The refusal of a large write to the store that comes too soon after its user's last.
    fn put_off(&self, entry: &Entry, work: Work, bytes: usize) -> Option<SequencerAnswer> {
        entry
            .write()
            .filter(|write| write.in_store && write.has_changes())?;
        let (log, devices) = (&self.store.log, self.store.fan_out.subscribers());
        let wait = log
            .rates()
            .admit_store_write(&self.rate, work, bytes, devices, log.context().host().now())
            .err()?;
        let refusal = Refusal::Busy {
            retry_ms: millis(wait),
        };
        log.context().metrics().count_refusal(refusal);
        self.rate
            .report(Limit::LargeWrites, log.context(), log.id());
        Some(SequencerAnswer::Refused {
            refusal,
            at: log.head().position,
        })
    }

    fn load(&self, paced_bytes: usize) -> RelayLoad {
        let (context, fan_out) = (self.store.log.context(), &self.store.fan_out);
        let load = RelayLoad {
            cost: (context.limits()).time_to_pass_on(paced_bytes, fan_out.subscribers()),
            lag: fan_out.lag(),
        };
        match paced_bytes > 0 && context.scheduler().is_pressed() {
            true => load.at_the_slowest_pace(),
            false => load,
        }
    }

    /// Returns nothing if the relay is stopping.
    async fn verify(&self, entry: Entry, class: Class) -> Option<Result<VerifiedEntry, Denial>> {
        if entry.author != self.device {
            return Some(Err(Denial::BadSignature));
        }
        let (context, store, keys) = (self.store.log.context(), self.store.log.id(), self.keys);
        let verify = move || entry.verify(store, keys);
        // Unless the threads are full, changing to another would cost more than it saves.
        if !context.scheduler().is_full() {
            return Some(verify());
        }
        // In a burst, thousands that were all runnable would keep the fan-out and its heartbeats waiting for seconds.
        let claim = Claim::new(class, context.host().now());
        context.scheduler().turn(claim).await;
        context.host().compute(verify).await
    }

    async fn submit(
        &self,
        (attempt, class): (u32, Class),
        Submission { entry, wraps }: Submission,
        folded: Option<circlestore_protocol::Position>,
        load: RelayLoad,
    ) -> AwaitedAnswer<Box<ToDevice>> {
        let (log, id) = (&self.store.log, entry.stamp.id);
        let Some(verified) = self.verify(entry, class).await else {
            return async { Err(CloseReason::Unavailable.into()) }.boxed();
        };
        match verified {
            Ok(entry) => {
                let holding = match (
                    entry.write().and_then(|write| write.manifest()),
                    entry.roster(),
                ) {
                    (Some(manifest), _) => self.desk.hold(manifest, entry.stamp.number).await,
                    (_, Some(roster)) => hold_trim_point(log, self.device, roster).await,
                    _ => match entry.write().map(|write| &write.kind) {
                        Some(WriteKind::Forget(through)) => {
                            super::forgetting::check_age(log, *through).await
                        }
                        _ => Holding::Held,
                    },
                };
                let submission = Submission {
                    entry: entry.into_entry(),
                    wraps,
                }
                .into();
                await_answer(
                    self.store
                        .sequencer
                        .ask(Request::Submit {
                            signer: self.keys,
                            submission,
                            folded,
                            holding,
                            load,
                        })
                        .await,
                    attempt,
                    id,
                )
                .boxed()
            }
            Err(denial) => {
                log.context().metrics().count_refusal(denial.into());
                let answer = SequencerAnswer::Refused {
                    refusal: denial.into(),
                    at: log.head().position,
                };
                async move { Ok(reply_to(answer, attempt, id).into()) }.boxed()
            }
        }
    }
}

fn await_answer(ticket: PendingAnswer, attempt: u32, id: WriteId) -> AwaitedAnswer<Box<ToDevice>> {
    let reply = move |answer| reply_to(answer, attempt, id).into();
    ticket
        .map(move |answer| answer.map(reply).or(Err(CloseReason::Unavailable.into())))
        .boxed()
}

pub(super) fn reply_to(answer: SequencerAnswer, attempt: u32, id: WriteId) -> ToDevice {
    match answer {
        SequencerAnswer::Saved(receipt) => ToDevice::Saved(receipt),
        SequencerAnswer::Refused { refusal, at } => ToDevice::Refused {
            attempt,
            id,
            refusal,
            at,
        },
        SequencerAnswer::Reservation { retry_ms } => ToDevice::Reservation { retry_ms },
        SequencerAnswer::Standing(standing, ..) => ToDevice::Standing(standing),
    }
}
