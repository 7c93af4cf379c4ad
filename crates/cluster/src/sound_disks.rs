//! Whether enough machines have disks that answer and have room, for a checkpoint to be kept.

use std::time::Duration;

use baton_host::stalled;
use baton_protocol::{
    copies::{DURABLE_COPIES, Member},
    reasons::{Code, Reason},
};
use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Fleet, Reply, Request, machines};

/// Members are asked in waves, each so many times as large as the one before, until enough have sound disks.
const WAVE_GROWTH: usize = 8;
const WAVE_GAP: Duration = Duration::from_millis(200);
const LAST_WAVE_TIMEOUT: Duration = Duration::from_secs(1);

impl Fleet {
    /// Whether enough machines can keep a new file.
    pub(crate) async fn has_room_for_files(&self) -> bool {
        let known = self.known();
        let mut members = Vec::from_iter(known.iter().filter(|it| !it.has_left() && !it.draining));
        members.sort_by_cached_key(|member| self.silence_of(&member.name));
        let ask = async |member| (member, self.call(member, &Request::CanKeepFiles).await);
        let mut answers = stream::iter(Vec::from_iter(members.into_iter().map(ask))).buffer_unordered(WAVE_GROWTH);
        let mut roomy = Vec::new();
        while let Some((member, answer)) = answers.next().await {
            roomy.extend(matches!(answer, Ok(Reply::Yes)).then_some(member));
            if machines(roomy.iter().copied()) >= DURABLE_COPIES {
                return true;
            }
        }
        false
    }

    /// Why no run can save, if stalled disks are the cause. Only `other`, of another machine, is asked, unless its disk
    /// or this worker's has stalled. Members that do not answer at all are for the failure detector to judge, so they
    /// alone give no reason.
    pub async fn lack_of_disks(&self, other: &Member) -> Option<Reason> {
        let members = self.known();
        let _ = timeout(WAVE_GAP, self.health_check(other)).await;
        let culprit = [&self.me, other].into_iter().find(|member| self.has_stalled_disk(member))?;

        let ask = async |member| self.health_check(member).await.map(|_| member);
        let (mut untried, mut asked) = (members.iter(), FuturesUnordered::new());
        let (mut sound, mut wave) = (Vec::new(), WAVE_GROWTH);
        while untried.len() > 0 {
            asked.extend(untried.by_ref().take(wave).filter(|member| !member.gone).map(ask));
            wave *= WAVE_GROWTH;
            let until = Instant::now() + if untried.len() > 0 { WAVE_GAP } else { LAST_WAVE_TIMEOUT };
            while let Ok(Some(answer)) = timeout_at(until, asked.next()).await {
                sound.extend(answer);
                if machines(sound.iter().copied()) >= DURABLE_COPIES {
                    return None;
                }
            }
        }
        let (sound, name, cause) = (machines(sound), &culprit.name, stalled());
        let text =
            format!("a checkpoint needs {DURABLE_COPIES} machines, and only {sound} could keep it ({name}: {cause})");
        Some(Reason::new(Code::TooFewDisks, text))
    }
}
