//! A block that a chain must contain.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::BlockId;

/// A block that a chain must contain. Its text form is `HEIGHT:ID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockPin {
    /// The block's height.
    pub height: u64,
    /// The block's id.
    pub id: BlockId,
}

/// A text is not a [`BlockPin`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("pin is {0:?}; expected HEIGHT:ID, with a height below 2^63 and an id of 64 hexadecimal digits")]
pub struct PinError(String);

impl FromStr for BlockPin {
    type Err = PinError;

    fn from_str(text: &str) -> Result<Self, PinError> {
        let parse_parts = |(height, id): (&str, &str)| {
            let height = height.parse().ok().filter(|&height: &u64| height < 1 << 63)?;
            Some(Self { height, id: BlockId(hex::FromHex::from_hex(id).ok()?) })
        };
        text.trim().split_once(':').and_then(parse_parts).ok_or_else(|| PinError(text.to_owned()))
    }
}

impl fmt::Display for BlockPin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.height, self.id)
    }
}
