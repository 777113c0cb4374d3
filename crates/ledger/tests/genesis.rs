//! Parsing of genesis files.

use cistern_ledger::{CodingParameters, Genesis};

const TEXT: &str = include_str!("vectors/genesis.toml");
const FIRST_KEY: &str = "0c51c67faa93d3fd677edc222df5d8346af23f780df3cb3a5f8dca3537b8cddd";
const SECOND_KEY: &str = "e9c43a77ce5579b1feb59f5fdbe097d1c6fbf4a71fabe3d70357c09bbd6206e7";

fn describe_text(text: &str) -> Vec<(String, String)> {
    Genesis::parse(text).unwrap().describe()
}

#[test]
fn coding_table_is_optional() {
    let expected = CodingParameters {
        epoch_bytes: 268_435_456,
        symbol_count: 1024,
        slice_count: 1024,
        min_saved_slices: 200,
    };
    assert_eq!(Genesis::parse(TEXT.split("[coding]").next().unwrap()).unwrap().coding, expected);
}

/// Peers compare these strings in their handshake, so a change splits a network.
#[test]
fn description_is_pinned() {
    let lines =
        Vec::from_iter(describe_text(TEXT).into_iter().map(|(key, value)| format!("{key} = {value}")));
    let expected = [
        "ledger = reference",
        "network = test-7",
        "block_interval_ms = 5000",
        "max_block_bytes = 16384",
        "validators = 4 keys with digest b8051950b77bb300425b28c31c9b4f11b0defdf7166f5893344ca098d13a6dac",
        "coding.epoch_bytes = 268435456",
        "coding.symbol_count = 1024",
        "coding.slice_count = 1024",
        "chain_id = 2ee7942294204580c22078543f93cf4024fd4cfe63b771df5542c2f72fbabd29",
    ];
    assert_eq!(lines, expected);
}

#[test]
fn equivalent_files_describe_the_same_network() {
    for text in [
        format!("\u{feff}{TEXT}"),
        TEXT.replace('\n', "\r\n"),
        TEXT.replace(FIRST_KEY, &FIRST_KEY.to_uppercase()),
        format!("ledger = \"reference\"\n{TEXT}"),
        format!("{TEXT}min_saved_slices = 300\n"),
    ] {
        assert_eq!(describe_text(&text), describe_text(TEXT), "{text}");
    }
}

#[test]
fn first_difference_names_the_changed_key() {
    for (text, expected_key) in [
        (format!("ledger = \"rotating\"\n{TEXT}"), "ledger"),
        (TEXT.replace("test-7", "test-8"), "network"),
        (TEXT.replace("5000", "5001"), "block_interval_ms"),
        (TEXT.replace("16384", "16385"), "max_block_bytes"),
        (TEXT.replace(&format!("\"{FIRST_KEY}\","), ""), "validators"),
        (TEXT.replace("268435456", "268435457"), "coding.epoch_bytes"),
        (format!("{TEXT}symbol_count = 512\n"), "coding.symbol_count"),
        (format!("{TEXT}slice_count = 512\n"), "coding.slice_count"),
    ] {
        let (changed, original) = (describe_text(&text), describe_text(TEXT));
        let difference = changed.iter().zip(&original).find(|(left, right)| left != right);
        assert_eq!(difference.unwrap().0.0, expected_key);
        assert_eq!(changed.last() == original.last(), expected_key.starts_with("coding."), "chain_id");
    }
}

#[test]
fn errors_name_the_cause() {
    let identity_point = format!("01{}", "00".repeat(31));
    for (text, expected_message) in [
        (format!("netwrok = 1\n{TEXT}"), "unknown field `netwrok`"),
        (format!("{TEXT}symbols = 1\n"), "unknown field `symbols`"),
        (TEXT.replace("network = \"test-7\"", ""), "missing field `network`"),
        (format!("ledger = \"bitcoin\"\n{TEXT}"), "unknown ledger \"bitcoin\""),
        (TEXT.replace("5000", "0"), "block_interval_ms is 0"),
        (TEXT.replace("5000", "-1"), "block_interval_ms = -1"),
        (TEXT.replace("16384", "0"), "max_block_bytes is 0"),
        (TEXT.replace("16384", "4294967296"), "max_block_bytes = 4294967296"),
        (TEXT.replace("268435456", "0"), "coding.epoch_bytes is 0"),
        (TEXT.replace(SECOND_KEY, &SECOND_KEY[2..]), "validators[1] is not 64 hexadecimal digits"),
        (
            TEXT.replace(SECOND_KEY, &SECOND_KEY.replace('e', "x")),
            "validators[1] is not 64 hexadecimal digits",
        ),
        (TEXT.replace(SECOND_KEY, FIRST_KEY), "validators[1] duplicates validators[0]"),
        (TEXT.replace(SECOND_KEY, &identity_point), "validators[1] is not a valid ed25519 public key"),
        (format!("{}validators = []", TEXT.split("validators").next().unwrap()), "validators has 0 keys"),
    ] {
        let message = Genesis::parse(&text).unwrap_err().to_string();
        assert!(message.contains(expected_message), "expected {expected_message:?} in {message:?}");
    }
}
