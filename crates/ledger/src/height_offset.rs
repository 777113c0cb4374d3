//! Converts between the heights of this workspace, which start at 0, and those of a chain that starts elsewhere.

use crate::Ledger;

/// A height lies before the first block of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
// No number follows the word "height", so `HeightOffset::convert_text` leaves these chain heights unchanged.
#[error("{chain_height} is below the chain's first height, which is {first_height}")]
pub struct BelowFirstHeight {
    chain_height: u64,
    first_height: u64,
}

/// The chain height of height 0.
///
/// Every height in Rust code, on the wire and on disk is the number of a block's ancestors. Commands, logs and the HTTP
/// API add this offset to what they show, and subtract it from what they are given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeightOffset(pub u64);

impl HeightOffset {
    /// Returns the offset of `ledger`.
    pub fn from_ledger(ledger: &dyn Ledger) -> Self {
        Self(ledger.get_first_height())
    }

    /// Returns the chain's own number of the block at `height`.
    pub fn to_chain_height(self, height: u64) -> u64 {
        height.saturating_add(self.0)
    }

    /// The inverse of [`to_chain_height`](Self::to_chain_height).
    pub fn to_height(self, chain_height: u64) -> Result<u64, BelowFirstHeight> {
        chain_height.checked_sub(self.0).ok_or(BelowFirstHeight { chain_height, first_height: self.0 })
    }

    /// Converts the heights in a message or a log line to chain heights.
    ///
    /// A height is a number that follows `block` or a word that ends in `height` or `heights`, or that starts a
    /// `HEIGHT:ID`. So are the further numbers of a list or a range, as in `heights 3..7` and `heights 3 to 6`.
    pub fn convert_text(self, text: &str) -> String {
        let (mut output, mut remaining, mut follows_height) = (String::new(), text, false);
        while let Some(start) =
            remaining.find(|character: char| character.is_ascii_digit()).filter(|_| self.0 > 0)
        {
            let (prefix, suffix) = remaining.split_at(start);
            // The whole word, since a hexadecimal id may start with digits.
            let word_length = suffix.find(|character: char| !character.is_ascii_alphanumeric());
            let (word, suffix) = suffix.split_at(word_length.unwrap_or(suffix.len()));
            let is_height = ends_in_height_label(prefix)
                || follows_height && matches!(prefix, ".." | "..=" | " to " | ", " | " and ")
                || starts_with_block_id(suffix);
            let is_word_start = !prefix.ends_with(|character: char| character.is_ascii_alphabetic());
            let height = word.parse().ok().filter(|_| is_height && is_word_start);
            follows_height = height.is_some();
            output += prefix;
            output +=
                &height.map_or_else(|| word.to_owned(), |height| self.to_chain_height(height).to_string());
            remaining = suffix;
        }
        output + remaining
    }
}

fn ends_in_height_label(text: &str) -> bool {
    let text = text.strip_suffix("Some(").unwrap_or(text).trim_end_matches([' ', '=', '[', '{']);
    let label = text.strip_suffix(" is").unwrap_or(text);
    text.ends_with("block") || ["height", "heights", "Height"].iter().any(|word| label.ends_with(word))
}

fn starts_with_block_id(text: &str) -> bool {
    text.strip_prefix(':')
        .and_then(|id| id.get(..64))
        .is_some_and(|id| id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_heights_of_a_message_are_converted() {
        let id = "12".repeat(32);
        for (text, expected) in [
            (
                "delivered block 9 is 500.0 s old, over 75.0 s",
                "delivered block 5009 is 500.0 s old, over 75.0 s",
            ),
            (
                "height 9 is 21 blocks behind header height 30",
                "height 5009 is 21 blocks behind header height 5030",
            ),
            ("the next height is 0", "the next height is 5000"),
            ("heights 3..7 in data2, heights 1 to 2", "heights 5003..5007 in data2, heights 5001 to 5002"),
            ("ready delivered_height=4 epoch=2", "ready delivered_height=5004 epoch=2"),
            ("a block of 100 bytes in block7", "a block of 100 bytes in block7"),
            (&format!("the pin 7:{id}, not block {id}"), &format!("the pin 5007:{id}, not block {id}")),
        ] {
            assert_eq!(HeightOffset(5000).convert_text(text), expected);
            assert_eq!(HeightOffset(0).convert_text(text), text);
        }
        let message = HeightOffset(5000).to_height(4999).unwrap_err().to_string();
        assert_eq!(HeightOffset(5000).convert_text(&message), message);
    }
}
