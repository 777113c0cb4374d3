//! `cistern certificate-schedule`.

use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, Genesis, write_record};

use crate::support::{Workspace, run_expecting};

fn is_certified(height: u64) -> bool {
    height.is_multiple_of(256) || if height < 300 { height.count_ones() == 3 } else { height % 5 == 4 }
}

#[test]
fn streams_and_their_data_directory_give_the_schedule_of_the_chain() {
    let workspace = Workspace::new(0);
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let mut streams = [Vec::new(), Vec::new()];
    for height in 0..800 {
        let record = builder.append_block(height * 5000, vec![1; 10].into(), is_certified(height));
        write_record(&*builder.get_genesis().ledger, &record, &mut streams[height as usize / 400]);
    }
    workspace.write_file("sparse.toml", builder.get_genesis_text());
    workspace.write_file("first", &streams[0]);
    workspace.write_file("second", &streams[1]);
    let run_command = |arguments: &str, exit_code, cause| {
        run_expecting(
            &mut workspace.create_command(&format!("{arguments} --genesis sparse.toml")),
            exit_code,
            cause,
        )
    };

    let table = String::from_utf8(run_command("certificate-schedule first first second", 0, "")).unwrap();
    let genesis = Genesis::parse(&format!("{}{table}", builder.get_genesis_text().trim_end())).unwrap();
    for height in 0..2000 {
        assert_eq!(genesis.get_declarations().requires_certificate(height), is_certified(height), "{height}");
    }
    run_command("import --data-dir data first second", 0, "");
    assert_eq!(run_command("certificate-schedule --data-dir data", 0, ""), table.as_bytes());
    run_command("certificate-schedule second", 1, "height 400");
}

#[test]
fn abandoned_blocks_do_not_change_the_schedule() {
    let workspace = Workspace::new(0);
    for (name, heights, body_byte) in [("whole", 0..101, 1), ("abandoned", 0..54, 2), ("second", 52..101, 1)]
    {
        let (mut builder, mut stream) = (ChainBuilder::new(&ChainParameters::default()).unwrap(), Vec::new());
        for height in 0..heights.end {
            let body = vec![if height < 52 { 1 } else { body_byte }];
            let record = builder.append_block(height * 5000, body.into(), height % 10 == 0);
            if heights.contains(&height) {
                write_record(&*builder.get_genesis().ledger, &record, &mut stream);
            }
        }
        workspace.write_file(name, stream);
        workspace.write_file("sparse.toml", builder.get_genesis_text());
    }
    let derive_table = |inputs: &str| {
        let arguments = format!("certificate-schedule --genesis sparse.toml {inputs}");
        run_expecting(&mut workspace.create_command(&arguments), 0, "")
    };
    for inputs in ["abandoned second", "abandoned whole", "whole abandoned"] {
        assert_eq!(derive_table(inputs), derive_table("whole"), "{inputs}");
    }
}

#[test]
fn table_that_omits_certificates_comes_with_a_warning() {
    let workspace = Workspace::new(0);
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let mut stream = Vec::new();
    for height in 0..100 {
        let record = builder.append_block(height * 5000, vec![1; 10].into(), height != 90);
        write_record(&*builder.get_genesis().ledger, &record, &mut stream);
    }
    workspace.write_file("gap.toml", builder.get_genesis_text());
    workspace.write_file("stream", stream);
    for (arguments, warning) in [
        ("certificate-schedule stream", "15 of the newest certificates are outside interval 2"),
        ("certificate-schedule stream --future-interval 7", "certificates are outside interval 7"),
        ("import --data-dir data stream", ""),
        ("certificate-schedule --data-dir data --future-interval 1", "up to height 90, the directory lacks"),
    ] {
        run_expecting(&mut workspace.create_command(&format!("{arguments} --genesis gap.toml")), 0, warning);
    }
}
