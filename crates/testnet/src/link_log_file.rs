//! The file to which the runner and its nodes append their [`LinkRecord`]s, so that a kill loses none.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;

use cistern_scenario::link_log::{LinkLog, LinkRecord};
use cistern_scenario::shared::SharedDirectory;

/// Has one JSON line for each record.
pub struct LinkLogFile(File);

impl LinkLogFile {
    pub fn open(directory: &SharedDirectory) -> io::Result<Self> {
        File::options().create(true).read(true).append(true).open(directory.0.join("links.jsonl")).map(Self)
    }

    /// Appends with one write, so that the lines of several processes do not interleave.
    pub fn append_record(&self, address: SocketAddr, record: LinkRecord) -> io::Result<()> {
        (&self.0).write_all((serde_json::to_string(&(address, record))? + "\n").as_bytes())
    }

    /// Sums the records, without any line that a power loss has torn.
    pub fn read_log(self) -> io::Result<LinkLog> {
        let mut log = LinkLog::default();
        for line in BufReader::new(self.0).split(b'\n') {
            if let Ok((address, record)) = serde_json::from_slice(&line?) {
                log.add_record(address, record);
            }
        }
        Ok(log)
    }
}
