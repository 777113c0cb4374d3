//! A kind of behavior with its mode decided.

use rand::{Rng, RngExt};

use super::CertificateForgery;
use crate::spec::{
    BehaviorKind, CertificateLieMode, ColludeMode, GreedyMode, IntroductionLieMode, PeerLieMode,
    RequestClass, StallMode, TipLieMode, WithholdMode,
};

/// A [`BehaviorKind`] with no open mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lie {
    Corrupt,
    Collude(ColludeMode),
    Mislabel,
    Duplicate,
    Stall(StallMode),
    Withhold(WithholdMode),
    Tip(TipLieMode),
    Peer(PeerLieMode),
    Introduction(IntroductionLieMode),
    Certificate(CertificateForgery),
    Greedy(GreedyMode),
    Reidentify,
    RotateKeys,
}

impl Lie {
    /// Colluders must agree, so their mode comes from `group_rng`. Every other mode differs by node.
    pub(super) fn draw_mode(kind: BehaviorKind, rng: &mut impl Rng, group_rng: &mut impl Rng) -> Self {
        use CertificateLieMode::*;
        use ColludeMode::*;
        use PeerLieMode::*;
        use StallMode::*;
        use TipLieMode::*;
        use WithholdMode::*;
        match kind {
            BehaviorKind::Corrupt {} => Self::Corrupt,
            BehaviorKind::Collude { mode } => {
                Self::Collude(draw_default(mode, &[Cancel, FalseEpoch], group_rng))
            }
            BehaviorKind::Mislabel {} => Self::Mislabel,
            BehaviorKind::Duplicate {} => Self::Duplicate,
            BehaviorKind::Stall { mode } => {
                Self::Stall(draw_default(mode, &[Silence, Drip, Truncate, Delay, Busy], rng))
            }
            BehaviorKind::Withhold { mode } => {
                Self::Withhold(draw_default(mode, &[FalseHoldings, AuditOnly], rng))
            }
            BehaviorKind::TipLie { mode } => {
                Self::Tip(draw_default(mode, &[Frozen, Lagging, Inflated, Forked, SlowHeaders], rng))
            }
            BehaviorKind::PeerLie { mode } => {
                Self::Peer(draw_default(mode, &[OnlyLiars, MadeUp, Impersonate], rng))
            }
            BehaviorKind::IntroductionLie { mode } => Self::Introduction(mode),
            BehaviorKind::CertificateLie { mode } => {
                let shard_index = match draw_default(mode, &[RawClaims, OneShard, ForgedBundle], rng) {
                    RawClaims => None,
                    OneShard => Some(0),
                    ForgedBundle => Some(rng.random()),
                };
                Self::Certificate(CertificateForgery { shard_index })
            }
            BehaviorKind::Greedy { mode } => Self::Greedy(mode.unwrap_or(GreedyMode::Droplets)),
            BehaviorKind::Reidentify {} => Self::Reidentify,
            BehaviorKind::RotateKeys {} => Self::RotateKeys,
        }
    }

    /// Returns the requests that the lie affects unless the scenario names others.
    ///
    /// Most lies spare headers and peer records, so that the node is still trusted when droplets are due.
    pub(super) fn get_default_requests(self) -> &'static [RequestClass] {
        use RequestClass::*;
        match self {
            Self::Corrupt | Self::Mislabel | Self::Duplicate | Self::Withhold(_) => {
                &[Droplets, Blocks, Audits]
            }
            Self::Stall(_) => &[Droplets, Blocks],
            Self::Collude(_) => &[Droplets],
            Self::Tip(_) | Self::Certificate(_) => &[Headers],
            Self::Peer(_) => &[Peers],
            Self::Greedy(_) | Self::Introduction(_) | Self::Reidentify | Self::RotateKeys => &[],
        }
    }
}

fn draw_default<Mode: Copy>(named: Option<Mode>, modes: &[Mode], rng: &mut impl Rng) -> Mode {
    named.unwrap_or_else(|| modes[rng.random_range(..modes.len())])
}
