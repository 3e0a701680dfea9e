//! Formats and feature levels: which operations a repository admits.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Body, Driver, Edit, Kind, OpId, Operation, Result, Signed, Terms, fail};

/// The version of an operation's encoding, which is also its first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    One = 1,
    Two = 2,
    /// Encoded as format 2 is. It has more kinds of operations and edits, and other rules of reduction.
    Three = 3,
}

impl Format {
    /// The lowest level that admits it.
    pub fn level(self) -> Level {
        match self {
            Format::One => Level::FORMAT_1,
            Format::Two => Level::FORMAT_2,
            Format::Three => Level::FORMAT_3,
        }
    }

    /// The newest that `level` admits.
    pub fn at(level: Level) -> Self {
        [Format::Three, Format::Two].into_iter().find(|it| it.level() <= level).unwrap_or(Format::One)
    }
}

/// A set of features. Each level has all that those below it have, and its meaning never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// Format 1 alone.
    pub const FORMAT_1: Level = Level(0);
    /// Format 2: its ranking, edits that wait, holds, node keys and credit.
    pub const FORMAT_2: Level = Level(1);
    /// Changes that land whole.
    pub const CLAIMS: Level = Level(2);
    /// Keys that are limited to paths or times.
    pub const LIMITED_KEYS: Level = Level(3);
    /// Claims that list what they read.
    pub const READ_CLAIMS: Level = Level(4);
    /// Format 3, and its rules.
    pub const FORMAT_3: Level = Level(5);

    /// The highest level whose operations this release can decode and reduce.
    pub const KNOWN: Level = Level::FORMAT_3;
    /// The highest level that this release's nodes and clients can work at. New repositories start there.
    pub const SUPPORTED: Level = Level::FORMAT_3;
}

impl fmt::Display for Level {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// An admin's word on what the repository admits from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Raise {
    /// A level that is lower than an earlier one changes nothing.
    pub level: Level,
    pub admits_format_1: bool,
}

/// What a repository admits, given its genesis and its `Level` operations in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features {
    level: Level,
    /// The stamp and id of the latest `Level` operation, and whether it admits format 1.
    latest: Option<(u64, OpId, bool)>,
}

impl Features {
    /// What one operation says of the features. For most, that is the default.
    pub fn of(signed: &Signed) -> Self {
        match signed.op.body {
            Body::Genesis { level, .. } => Self { level, latest: None },
            Body::Level(Raise { level, admits_format_1 }) => {
                Self { level, latest: Some((signed.op.stamp, signed.id, admits_format_1)) }
            }
            _ => Self::default(),
        }
    }

    pub fn merge(&mut self, other: Features) {
        *self = Self { level: self.level.max(other.level), latest: self.latest.max(other.latest) };
    }

    pub fn level(&self) -> Level {
        self.level
    }

    pub fn admits_format_1(&self) -> bool {
        self.latest.is_none_or(|(.., admits)| admits)
    }

    /// Refuses a new operation that the repository is not ready for, or no longer takes.
    pub fn admits(&self, op: &Operation) -> Result<()> {
        if let Body::Level(Raise { level, .. }) = op.body
            && level > self.level.max(Level::SUPPORTED)
        {
            fail!(
                UnsupportedVersion,
                "feature level {level} is not supported: this release has {}", Level::SUPPORTED;
                "upgrade every node first"
            );
        }
        // Every release signs chunks in format 1, so that equal bytes have one id. They change no tree.
        if op.format == Format::One && !self.admits_format_1() && !matches!(op.body, Body::Chunk(_)) {
            fail!(UnsupportedVersion, "this repository no longer takes operations of format 1"; "upgrade the client");
        }
        self.reaches(op.level())
    }

    /// Refuses what needs a higher level than the repository has.
    pub fn reaches(&self, needed: Level) -> Result<()> {
        if needed > self.level {
            fail!(
                UnsupportedVersion,
                "the operation needs feature level {needed}, and the repository is at level {}", self.level;
                "ask an admin to run `ogv cluster upgrade`"
            );
        }
        Ok(())
    }
}

impl Body {
    /// The lowest level that has this kind of operation.
    pub fn level(&self) -> Level {
        match self {
            Body::Genesis { level, .. } => *level,
            Body::Grant(grant) if grant.kind == Kind::Node => Level::FORMAT_2,
            Body::Grant(_) | Body::Revoke(_) | Body::Tag(_) | Body::Chunk(_) => Level::FORMAT_1,
            Body::Edits(_) | Body::Staged(_) | Body::Publish(_) => Level::FORMAT_1,
            Body::Level(_) | Body::Hold(_) => Level::FORMAT_2,
            Body::Refuse { .. } | Body::Branch(_) | Body::Protect(_) => Level::FORMAT_3,
            Body::LimitedGrant(_, limits) if limits.branches_only => Level::FORMAT_3,
            Body::Claim(claim) if matches!(claim.driver, Driver::Change(_) | Driver::Attempt(_)) => {
                Level::FORMAT_3
            }
            Body::Claim(claim) if claim.read.is_some() => Level::READ_CLAIMS,
            Body::Part(_) | Body::Claim(_) | Body::Step { .. } => Level::CLAIMS,
            Body::LimitedGrant(..) => Level::LIMITED_KEYS,
        }
    }
}

impl Operation {
    /// The level that a repository must have reached to admit this. A `Level` operation needs none.
    pub fn level(&self) -> Level {
        match (self.format, &self.body) {
            (Format::One, _) | (_, Body::Level(_)) => Level::FORMAT_1,
            (format, body) => body.level().max(format.level()),
        }
    }

    /// The same in the newest format that `level` admits.
    ///
    /// Format 1 has no [`Terms`]: there an edit that would wait contends, and credited lines go to the signer.
    /// A kind of operation that the level lacks stays as it is, and admission will refuse it.
    pub fn at_level(mut self, level: Level) -> Self {
        self.format = Format::at(level.max(self.body.level()));
        if let (Format::One, Body::Edits(edits) | Body::Staged(edits)) = (self.format, &mut self.body) {
            edits.iter_mut().for_each(|edit: &mut Edit| *edit.terms_mut() = Terms::default());
        }
        self
    }
}
