//! The data of a live session: blocks from the device's cursor on, pages of history, and chunks.
//! All of it needs credit. [`Answers`] runs beside it and needs none.

use std::{sync::Arc, time::Duration};

use circlestore_protocol::{
    Audience, OfferTerms, Position,
    codec::encode,
    message::{CloseReason, Hello, ToDevice},
};
use futures_util::FutureExt;
use tokio::sync::mpsc;

use super::{
    End, Outlet,
    answers::{Answers, Awaited},
    audit,
    history::history,
    offers::{LoadAdvice, next_shortcut, survey},
    replies::{ChunkReply, Lane, Question, Replies},
    rosters::{send_rosters, snapshots_due},
};
use crate::{
    Unserved,
    checkpoints::{OfferPurpose, OfferRequest},
    fanout::{
        Cursor, FanOut, FeedPage, IdleSession, Interest, LIVE_PAGE_BYTES, Reader, Subscription,
        Tallied, Tally, revocation,
    },
    host::millis,
    limits::{ReadLane, SessionPlace},
    log::{Progress, StoreLog},
    scheduler::Class,
    store::Store,
};

/// The most questions that are answered between two blocks.
const QUESTIONS_AT_ONCE: usize = 64;

/// What a session's blocks hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stream {
    Writes,
    /// The device would pass over any write, since it is loading checkpoints. Its blocks only keep
    /// its rosters current.
    RostersOnly,
    /// The same for an audit, which can wait for a roster change until its next heartbeat.
    Heartbeats,
}

/// Whether a session's blocks have reached the end of the log.
enum Standing {
    /// They wait until the device has had an answer, since it woke only to send.
    AnsweringFirst,
    /// They have not yet, since its greeting.
    Arriving,
    Level,
    Behind {
        _counted: Option<Tallied>,
    },
}

pub(super) struct Feed {
    log: Arc<StoreLog>,
    fan_out: Arc<FanOut>,
    reader: Reader,
    place: SessionPlace,
    stream: Stream,
    standing: Standing,
    /// From when its blocks have first reached the end of the log.
    live: Option<Tallied>,
    /// The device has been sent every roster change up to here.
    roster: Position,
    data: Cursor,
    /// The data cursor in its `Hello`.
    started_at: Position,
    /// For a device that takes checkpoints.
    advice: Option<Box<LoadAdvice>>,
    /// Its device has had roster changes since it was last considered for signing snapshots.
    may_owe_snapshots: bool,
    /// When it may be asked for snapshots again.
    next_request_for_snapshots: Duration,
}

/// The requests for data, with the first of each kind that has been taken and not yet answered.
struct DataRequests {
    questions: mpsc::Receiver<Question>,
    question: Option<Question>,
    chunks: Lane<ChunkReply>,
    chunk: Option<ChunkReply>,
}

impl Feed {
    /// Blocks start at the device's data cursor, or at `head` if they hold no writes.
    pub fn new(
        store: &Store,
        reader: Reader,
        hello: &Hello,
        stream: Stream,
        head: Position,
    ) -> Self {
        let (start, terms): (_, Option<&OfferTerms>) = match stream {
            Stream::Writes => (hello.data.position, hello.terms.as_ref()),
            Stream::RostersOnly | Stream::Heartbeats => (head, None),
        };
        Self {
            log: store.log.clone(),
            fan_out: store.fan_out.clone(),
            reader,
            place: store.place_session(reader.id),
            stream,
            standing: Standing::Arriving,
            live: None,
            roster: head,
            data: Cursor::new(start),
            started_at: hello.data.position,
            advice: terms.map(|terms| LoadAdvice::new(terms.clone(), head).into()),
            may_owe_snapshots: true,
            next_request_for_snapshots: Duration::ZERO,
        }
    }

    /// Holds its data back until the first answer has gone, or for a beat. The receipt for a write
    /// would otherwise wait while the device downloads and folds what it has missed.
    pub fn answer_first(&mut self) {
        self.standing = Standing::AnsweringFirst;
        self.weigh_checkpoints_again();
    }

    /// For a session whose greeting may have made no offer.
    pub fn weigh_checkpoints_again(&mut self) {
        (self.advice.iter_mut()).for_each(|advice| advice.weigh_all_again());
    }

    /// A session has no timer, and looks at the time when its store beats, so a heartbeat can be
    /// one beat late.
    pub fn longest_silence_ms(&self) -> u32 {
        let limits = &self.log.context().limits();
        millis(limits.quiet() + limits.beat())
    }

    /// Sends answers and data until the session must end.
    pub async fn run(mut self, replies: Replies, outlet: &mut Outlet<'_>) -> End {
        let mut answers = Answers::new(replies.answers, outlet.share());
        let requests = DataRequests {
            questions: replies.questions,
            question: None,
            chunks: replies.chunks,
            chunk: None,
        };
        let awaited = Awaited::new(self.roster);
        let (log, mut place) = (self.log.clone(), self.place.clone());
        // When the socket has room for one message, the branch that is polled first gets it.
        tokio::select! {
            biased;
            end = answers.run(&awaited) => return end,
            () = log.dismissed() => {}
            () = place.lost() => {}
            sent = self.send_data(requests, &awaited, outlet) => if let Err(end) = sent {
                return end;
            },
        }
        // A relay that drains should leave no device in doubt about its writes.
        let context = &log.context();
        if context.router().is_in_touch(log.id()) {
            let limit = context.limits().handshake() / 2;
            Box::pin(context.host().within(limit, answers.finish(&awaited))).await;
        }
        CloseReason::Unavailable.into()
    }

    /// Takes the three kinds of data in turn, so that none waits long behind another. Returns once
    /// the store has stopped serving.
    async fn send_data(
        &mut self,
        mut requests: DataRequests,
        awaited: &Awaited,
        outlet: &mut Outlet<'_>,
    ) -> Result<(), End> {
        if matches!(self.standing, Standing::AnsweringFirst) {
            let context = &self.log.context();
            Box::pin(
                context
                    .host()
                    .within(context.limits().beat(), awaited.first_answer()),
            )
            .await;
            self.standing = Standing::Arriving;
        }
        let fan_out = self.fan_out.clone();
        let subscription = fan_out.subscribe(self.reader.user);
        self.check_not_revoked()?;
        outlet.downlink().set_class(Class::CatchingUp);
        outlet.end_turn();
        loop {
            if !self.log.progress().is_serving {
                return Ok(());
            }
            // A read for a device that is level holds up the new writes that it is waiting for.
            outlet.set_urgent(matches!(
                (self.stream, &self.standing),
                (Stream::Writes, Standing::Level)
            ));
            outlet.downlink().set_cursor(match self.stream {
                Stream::Writes => self.data.scanned(),
                Stream::RostersOnly | Stream::Heartbeats => self.started_at,
            });
            let mut has_more = false;
            if let Some(question) = requests.next_question() {
                Box::pin(self.answer_questions(question, &mut requests, awaited, outlet)).await?;
                has_more = true;
            }
            has_more |= self.send_block(&subscription, awaited, outlet).await?;
            if let Some(chunk) = requests.next_chunk()? {
                awaited.raise(chunk.after);
                if chunk.after <= self.roster {
                    // Chunks are charged to no user's rate: they are sent as they were stored, which costs
                    // little, and a new device should have them as fast as its network allows.
                    Box::pin(outlet.send_data(chunk.message)).await?;
                    has_more = true;
                } else {
                    requests.chunk = Some(chunk);
                }
            }
            outlet.flush().await?;
            if has_more {
                tokio::task::coop::consume_budget().await;
            } else {
                self.wait(&subscription, &mut requests, awaited, outlet)
                    .await?;
            }
        }
    }

    /// Leaves the connection to the fan-out until there is something that it cannot see to.
    async fn wait(
        &mut self,
        subscription: &Subscription<'_>,
        requests: &mut DataRequests,
        awaited: &Awaited,
        outlet: &mut Outlet<'_>,
    ) -> Result<(), End> {
        let (through, is_awaited) = (awaited.through(), self.is_awaited(awaited));
        let interest = match self.stream {
            Stream::Heartbeats => Interest::Heartbeats(self.data),
            Stream::RostersOnly => Interest::Rosters(self.reader, self.data),
            Stream::Writes => Interest::Blocks(IdleSession {
                downlink: outlet.downlink().clone(),
                reader: self.reader,
                cursor: self.data,
                unsent: Vec::new(),
            }),
        };
        tokio::select! {
            biased;
            () = awaited.raised() => {}
            // A device that waits for a verdict does not wait for the round.
            () = self.log.reach(through), if is_awaited => {}
            Some(question) = requests.questions.recv() => requests.question = Some(question),
            Some(chunk) = requests.chunks.next(), if requests.chunk.is_none() => {
                requests.chunk = Some(chunk?);
            }
            () = subscription.wait(interest) => {}
        }
        outlet.end_turn();
        if let Some(IdleSession { cursor, unsent, .. }) = subscription.resume() {
            self.data = cursor;
            self.roster = self.roster.max(cursor.scanned());
            for message in unsent {
                outlet.send_encoded(message).await?;
            }
        }
        Ok(())
    }

    async fn answer_questions(
        &self,
        first: Question,
        requests: &mut DataRequests,
        awaited: &Awaited,
        outlet: &mut Outlet<'_>,
    ) -> Result<(), End> {
        let (mut next, mut answered, mut bytes) = (Some(first), 0, 0);
        while let Some(mut question) = next.take() {
            let end = match question {
                Question::Fetch {
                    through: Some(end), ..
                } => end,
                // While the blocks are behind they take turns with the pages. Otherwise the load
                // would end early, and the rest of the circle would come as single writes.
                Question::Fetch { .. } if matches!(self.standing, Standing::Level) => {
                    self.data.sent()
                }
                Question::Fetch { .. }
                | Question::Survey(..)
                | Question::SurveyGaps(..)
                | Question::Audit { .. } => Position::START,
            };
            // The turn comes before the reading, so that nobody holds a page while it waits.
            outlet.await_credit().await?;
            let answer = self.look_up(&mut question, outlet.lane(ReadLane::Backlog));
            let mut answer = outlet.await_read(answer).await?;
            // With one page for each request, a long history would cost a round trip a page,
            // however much the link could carry.
            if let ToDevice::History(page) = &mut answer
                && !page.entries.is_empty()
                && page.through < end
                && bytes + encode(page).len() < outlet.downlink().window_size()
            {
                page.is_continued = true;
                next = Some(Question::Fetch {
                    circle: page.circle,
                    after: page.through,
                    through: Some(end),
                });
            }
            if let ToDevice::Shortcut(Some(_)) = answer {
                next = Some(question);
            }
            // The device waits for that block.
            if let ToDevice::Offer(offer) = &answer {
                awaited.raise(offer.ask_again_at.unwrap_or_default());
            }
            let message = encode(&answer);
            answered += 1;
            bytes += message.len();
            outlet.send_missed(message.into()).await?;
            if next.is_none() && answered < QUESTIONS_AT_ONCE && bytes < LIVE_PAGE_BYTES {
                next = requests.next_question();
            }
        }
        Ok(())
    }

    async fn look_up(&self, question: &mut Question, lane: ReadLane) -> Result<ToDevice, Unserved> {
        // The device has been revoked since it connected. It connects again, and is then served as
        // a revoked one.
        if matches!(question, Question::Fetch { .. })
            && revocation(self.log.view().state.rosters(), self.reader).is_some()
        {
            return Err(Unserved::Closed);
        }
        Ok(match *question {
            Question::Fetch {
                circle,
                after,
                through,
            } => {
                let through = through.unwrap_or(self.data.sent());
                match history(&self.log, self.reader, circle, after, through, lane).await {
                    Err(Unserved::Trimmed) => ToDevice::Trimmed(circle),
                    page => ToDevice::History(page?),
                }
            }
            Question::Audit {
                trail,
                after,
                through,
            } => ToDevice::Audit(audit::page(&self.log, self.reader, trail, after, through).await?),
            Question::SurveyGaps(ref mut gaps, through) => {
                let offer = next_shortcut(&self.log, (self.reader, self.roster), gaps, through);
                ToDevice::Shortcut(offer.await?.map(Box::new))
            }
            Question::Survey(audience, ref terms) => {
                let asker = OfferRequest {
                    reader: self.reader.user,
                    audience,
                    purpose: OfferPurpose::Load(self.data.sent()),
                    terms: (**terms).clone(),
                    roster: self.roster,
                };
                ToDevice::Offer(survey(&self.log, self.reader, asker).await?.into())
            }
        })
    }

    /// Sends at most one block, and returns whether another may be due at once.
    async fn send_block(
        &mut self,
        subscription: &Subscription<'_>,
        awaited: &Awaited,
        outlet: &mut Outlet<'_>,
    ) -> Result<bool, End> {
        let now = self.log.context().host().now();
        if self.data.scanned() < self.log.progress().head && outlet.downlink().credit(now).is_none()
        {
            self.fall_behind();
        }
        let credit = outlet.await_credit().await?;
        // The block has all that was saved while it waited. Otherwise the session would join the line again at once.
        subscription.clear_work();
        let progress = self.log.progress();
        if !progress.is_serving {
            return Ok(true);
        }
        let is_level = matches!(self.standing, Standing::Level);
        if !is_level
            && let Some(advice) = &mut self.advice
            && let Some(least_saving) = advice.should_load(
                &self.log,
                self.reader.user,
                self.data,
                credit,
                outlet.usual_saving(),
            )
        {
            Box::pin(outlet.advise_loading(least_saving)).await?;
        }

        let page = self.next_page(progress, credit, outlet).await?;
        let (through, may_have_rosters) = (page.through.position, page.may_have_rosters);
        let has_rosters = may_have_rosters && {
            let sending = send_rosters(&self.log, self.reader, &[], self.roster, through, outlet);
            Box::pin(sending).await?
        };
        self.roster = self.roster.max(through);
        // The device may just have been sent a snapshot, after which it cannot check this page. It
        // connects again, and is offered checkpoints.
        if self.data.scanned() < self.log.view().state.highest_horizon() {
            return Err(Unserved::Trimmed.into());
        }
        // The log lacks writes that come before the rest of this page.
        if self.stream == Stream::Writes
            && self.data.scanned() < self.log.view().state.cut(Audience::Store)
        {
            return Err(Unserved::Trimmed.into());
        }
        self.may_owe_snapshots |= has_rosters;
        if self.may_owe_snapshots && self.roster >= progress.head {
            Box::pin(self.ask_for_snapshots(outlet)).await?;
        }

        let has_more = through < progress.head;
        let is_due = has_rosters
            || page.has_writes()
            || (self.is_awaited(awaited) && self.data.sent() < through)
            || self
                .data
                .needs_heartbeat(progress, self.log.context().limits());
        if is_due {
            self.data.note_sent(&page, self.log.context().host().now());
            let bytes = page.bytes();
            for (message, large_write) in page.into_messages() {
                match large_write {
                    None => outlet.send_data(message).await?,
                    Some(write) => Box::pin(outlet.send_large_write(message, write)).await?,
                }
            }
            if has_more {
                Box::pin(outlet.charge_missed(bytes)).await?;
            }
        } else {
            self.data.pass_over(&page);
            if has_more {
                outlet.end_turn();
            }
        }
        if may_have_rosters {
            self.check_not_revoked()?;
        }

        if !has_more {
            if self.stream == Stream::Writes {
                outlet.downlink().set_class(Class::Live);
                (self.live).get_or_insert_with(|| self.fan_out.tally(Tally::Live));
            }
            self.standing = Standing::Level;
        } else {
            self.fall_behind();
        }
        Ok(has_more)
    }

    /// A device that does not sign is asked only now and then, since the store's terms take a pass
    /// over all its devices.
    async fn ask_for_snapshots(&mut self, outlet: &mut Outlet<'_>) -> Result<(), End> {
        let (context, now) = (&self.log.context(), self.log.context().host().now());
        self.may_owe_snapshots = false;
        if self.stream == Stream::Heartbeats || now < self.next_request_for_snapshots {
            return Ok(());
        }
        if let Some(due) = super::due_changes::changes_due(&self.log, self.reader, false) {
            (outlet.send_data(encode(&due).into())).await?;
        }
        let Some(request) = snapshots_due(&self.log, self.reader) else {
            self.next_request_for_snapshots =
                now + super::rosters::pause_after_looking(&self.log, self.reader);
            return Ok(());
        };
        self.next_request_for_snapshots = now + context.limits().trim_round();
        outlet.send_data(encode(&request).into()).await
    }

    fn fall_behind(&mut self) {
        if matches!(self.standing, Standing::Level) {
            // A session without writes falls behind because its device is loading, which says nothing about the others.
            let _counted = (self.live.as_ref()).map(|_| self.fan_out.tally(Tally::Behind));
            self.standing = Standing::Behind { _counted };
        }
    }

    async fn next_page(
        &self,
        Progress { head, .. }: Progress,
        bytes: usize,
        outlet: &mut Outlet<'_>,
    ) -> Result<FeedPage, End> {
        let (log, reader, cursor) = (&*self.log, self.reader, self.data);
        match self.stream {
            Stream::RostersOnly | Stream::Heartbeats => {
                Box::pin(outlet.await_read(FeedPage::without_writes(log, reader, cursor, head)))
                    .await
            }
            Stream::Writes => match FeedPage::from_tail(&self.fan_out, reader, cursor, head, bytes)
            {
                Some(page) => Ok(page),
                None => {
                    Box::pin(outlet.await_read(FeedPage::from_engine(log, reader, cursor))).await
                }
            },
        }
    }

    fn is_awaited(&self, awaited: &Awaited) -> bool {
        self.data.sent() < awaited.through()
    }

    fn check_not_revoked(&self) -> Result<(), CloseReason> {
        let revoked = revocation(self.log.view().state.rosters(), self.reader);
        if revoked.is_some_and(|at| at <= self.data.sent()) {
            Err(CloseReason::Revoked)
        } else {
            Ok(())
        }
    }
}

impl DataRequests {
    fn next_question(&mut self) -> Option<Question> {
        self.question
            .take()
            .or_else(|| self.questions.try_recv().ok())
    }

    fn next_chunk(&mut self) -> Result<Option<ChunkReply>, End> {
        match self.chunk.take() {
            Some(chunk) => Ok(Some(chunk)),
            None => self.chunks.next().now_or_never().flatten().transpose(),
        }
    }
}
