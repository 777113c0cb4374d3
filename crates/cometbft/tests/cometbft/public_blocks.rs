//! Blocks in CometBFT's JSON.

use std::path::Path;

use cistern_cometbft::{ChainBuilder, Source, compute_block_id, decode_block, encode_block};
use serde_json::{Value, json};

use crate::{FIRST_HEIGHT, append_block};

#[test]
#[ignore = "needs results of /block in $CISTERN_COMETBFT_DATA/blocks"]
fn public_blocks_encode_to_their_own_hash_and_part_set_root() {
    let directory = Path::new(&std::env::var("CISTERN_COMETBFT_DATA").unwrap()).join("blocks");
    let paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty());
    for path in paths {
        let result: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        let block = decode_block(result["block"].clone()).unwrap();
        assert_eq!(json!(compute_block_id(&block)), result["block_id"], "{}", path.display());
        assert!(encode_block(block).unwrap() == result["block"], "{}", path.display());
    }
}

#[test]
fn both_kinds_of_evidence_survive_the_json_of_cometbft() {
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[1, 1, 1, 1]);
    (0..2).for_each(|_| append_block(&mut builder, 10, None));
    let mut block = encode_block(builder.fetch_block(FIRST_HEIGHT + 1).unwrap().1).unwrap();
    let (header, commit, time) = (&block["header"], &block["last_commit"], "2024-04-29T14:54:35.7402Z");
    assert_eq!(header["version"], json!({ "block": "11" }));
    assert_eq!(
        commit["signatures"][3],
        json!({ "block_id_flag": 1, "validator_address": "", "timestamp": "0001-01-01T00:00:00Z", "signature": null })
    );
    let vote = json!({
        "type": 1, "height": "5000", "round": 0, "block_id": commit["block_id"], "timestamp": time, "validator_index": 2,
        "validator_address": header["proposer_address"], "signature": "AQID", "extension": "BAU=", "extension_signature": null,
    });
    let validator = json!({
        "address": header["proposer_address"], "pub_key": { "type": "tendermint/PubKeyEd25519", "value": "AQID" },
        "voting_power": "5", "proposer_priority": "-3",
    });
    let light_block = json!({
        "signed_header": { "header": header, "commit": commit },
        "validator_set": { "validators": [validator], "proposer": validator },
    });
    block["evidence"]["evidence"] = json!([
        { "type": "tendermint/DuplicateVoteEvidence",
          "value": { "vote_a": vote, "vote_b": vote, "TotalVotingPower": "4", "ValidatorPower": "1", "Timestamp": time } },
        { "type": "tendermint/LightClientAttackEvidence",
          "value": { "ConflictingBlock": light_block, "CommonHeight": "4999", "ByzantineValidators": [validator],
                     "TotalVotingPower": "4", "Timestamp": time } },
    ]);
    assert_eq!(encode_block(decode_block(block.clone()).unwrap()).unwrap(), block);
}
