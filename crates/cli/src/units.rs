//! Sizes and rates as flags and configuration files spell them.

use std::fmt::{self, Display};
use std::marker::PhantomData;
use std::num::NonZeroU64;
use std::str::FromStr;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, de};

/// A positive number of bytes: `536870912`, `512 MiB`, `1.5 GB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Size {
    pub(crate) byte_count: u64,
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let byte_count = parse_positive(text)
            .ok_or_else(|| format!("expected a positive size such as `512 MiB` or `2 GB`, found `{text}`"))?;
        Ok(Self { byte_count: byte_count.get() })
    }
}

/// A positive transfer rate in bits (`20 Mbit/s`, `20 Mbps`) or bytes (`2.5 MB/s`, `2 MiB`) per second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rate {
    pub(crate) bytes_per_s: NonZeroU64,
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes_per_s = parse_bytes_per_s(text.trim()).ok_or_else(|| {
            format!(
                "expected a positive rate in bits (`20 Mbit/s`) or bytes (`2.5 MB/s`) per second, found `{text}`"
            )
        })?;
        Ok(Self { bytes_per_s })
    }
}

/// A size that was copied from a web page may have a no-break space before its unit.
fn parse_positive(text: &str) -> Option<NonZeroU64> {
    NonZeroU64::new(text.replace(char::is_whitespace, " ").parse::<ByteSize>().ok()?.as_u64())
}

fn parse_bytes_per_s(text: &str) -> Option<NonZeroU64> {
    let amount = text.strip_suffix("/s").unwrap_or(text);
    if let Some(bit_count) = amount.strip_suffix("bit").or_else(|| amount.strip_suffix("bps")) {
        return NonZeroU64::new(parse_positive(bit_count)?.get() / 8);
    }
    // `20 M` and `20 Mb/s` could mean bits or bytes, so only `B` or a plain integer counts as bytes.
    let is_byte_count = amount.ends_with('B') || amount.parse::<u64>().is_ok();
    parse_positive(amount).filter(|_| is_byte_count)
}

/// Deserializes a string or an integer with the parser that the flag of the same name uses.
struct FromStrVisitor<T>(PhantomData<T>);

impl<T: FromStr<Err: Display>> de::Visitor<'_> for FromStrVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a quoted amount with a unit, or an integer number of bytes")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }
}

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(FromStrVisitor(PhantomData))
    }
}

impl<'de> Deserialize<'de> for Rate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(FromStrVisitor(PhantomData))
    }
}

/// Formats a byte count with a decimal unit, as link rates and disk sizes are quoted.
pub(crate) fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

/// Formats a height, or `none`.
pub(crate) fn format_height(height: Option<u64>) -> String {
    height.map_or_else(|| "none".to_owned(), |height| height.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_accepts_binary_and_decimal_units() {
        for (text, expected) in
            [("512 MiB", 512 << 20), ("1.5GB", 1_500_000_000), ("2\u{a0}KiB", 2048), ("4096", 4096)]
        {
            assert_eq!(text.parse(), Ok(Size { byte_count: expected }), "{text}");
        }
    }

    #[test]
    fn size_rejects_zero_and_other_units() {
        for text in ["0", "", "-1", "1,5 GB", "8 Mbit", "MiB"] {
            assert!(text.parse::<Size>().unwrap_err().contains(&format!("`{text}`")));
        }
    }

    #[test]
    fn rate_distinguishes_bits_from_bytes() {
        for text in ["20 Mbit/s", "20Mbit", "20 Mbps", "0.02 Gbit/s", "2.5 MB/s", "2.5MB", "2500000"] {
            assert_eq!(text.parse::<Rate>().unwrap().bytes_per_s.get(), 2_500_000, "{text}");
        }
    }

    #[test]
    fn rate_rejects_ambiguous_units_and_zero() {
        for text in ["20 Mb/s", "20M", "20 mb", "2.5", "0", "7 bit/s", "20 MB/h"] {
            assert!(text.parse::<Rate>().is_err(), "{text}");
        }
    }
}
