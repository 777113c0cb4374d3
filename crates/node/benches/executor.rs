//! Measures the executor and the import without a network: `taskset -c 0,1 cargo bench --bench executor`.
//!
//! Arguments select cases: `import`, `rebuild`, `resume`, `headers`. CPU time is that of the whole process.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cistern_code::{BufferPool, DropletId, EpochLayout, PeelGraph, VerifiedDroplet};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{CHECKPOINT_INTERVAL, ChainParameters, Genesis, HeaderBatch, write_record};
use cistern_node::internal::{
    ArchiveReader, BlockRun, Executor, ExecutorOptions, ImportConfig, ImportInput, Report, Spool,
    import_blocks, open_output,
};
use cistern_node::{OutputConfig, OutputTarget};
use cistern_protocol::{BlockOrigin, ConnectionId, Job, MAX_HEADERS_PER_REQUEST, Outcome, StreamId};
use cistern_store::Store;
use rand::Rng;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

const BLOCK_BYTES: usize = 2_000_000;
/// Twelve epochs and a tail of one block.
const BLOCK_COUNT: u64 = 12 * 135 + 1;
const HEADER_COUNT: u64 = 7_000_000;
const RUN_COUNT: usize = 3;
/// The decode jobs that are queued at a time, as if they had just arrived from peers.
const DECODE_WINDOW: usize = 16;
const SOURCE: ConnectionId = ConnectionId(1);

struct Archive {
    genesis: Genesis,
    path: PathBuf,
    byte_count: u64,
}

fn main() {
    let cases: Vec<String> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let is_selected = |case: &str| cases.is_empty() || cases.iter().any(|selected| selected == case);
    let directory = TempDir::new().unwrap();
    let archive = std::cell::LazyCell::new(|| write_archive(directory.path().join("archive")));
    if is_selected("import") {
        measure_import(&archive);
    }
    if is_selected("rebuild") {
        measure_rebuild(&archive);
    }
    if is_selected("resume") {
        measure_resume(&archive);
    }
    if is_selected("headers") {
        measure_headers();
    }
}

fn measure_run(name: &str, byte_count: u64, run: impl FnOnce()) {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (started_at, start_cpu_time) = (Instant::now(), read_cpu_time());
    run();
    let (wall_s, cpu_s) =
        (started_at.elapsed().as_secs_f64(), (read_cpu_time() - start_cpu_time).as_secs_f64());
    let gigabytes = byte_count as f64 / 1e9;
    println!("{name:<28} {wall_s:7.4} s {:7.2} GB/s {:6.3} CPU s/GB", gigabytes / wall_s, cpu_s / gigabytes);
}

fn write_archive(path: PathBuf) -> Archive {
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let genesis = builder.get_genesis().clone();
    let mut file = BufWriter::new(File::create(&path).unwrap());
    for height in 0..BLOCK_COUNT {
        let (mut body, mut record) = (vec![0; BLOCK_BYTES], Vec::new());
        rand::rng().fill_bytes(&mut body);
        write_record(&*genesis.ledger, &builder.append_block(height * 5000, body.into(), true), &mut record);
        file.write_all(&record).unwrap();
    }
    file.into_inner().unwrap().sync_all().unwrap();
    Archive { genesis, byte_count: fs::metadata(&path).unwrap().len(), path }
}

fn create_fifo(directory: &Path) -> PathBuf {
    let path = directory.join("fifo");
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    path
}

/// Copies in another process, whose CPU time is not counted.
fn spawn_copy(source: &Path, target: &Path) -> std::process::Child {
    let arguments = [format!("if={}", source.display()), format!("of={}", target.display()), "bs=1M".into()];
    Command::new("dd").args(arguments).stderr(Stdio::null()).spawn().unwrap()
}

fn import_path(archive: &Archive, input: &Path, directory: &Path) {
    let inputs = vec![ImportInput::Path(input.into())];
    let config = ImportConfig {
        memory_limit_bytes: cistern_node::DEFAULT_MEMORY_LIMIT_BYTES,
        genesis: archive.genesis.clone(),
        data_directory: directory.into(),
        slice_id: Some(0),
        inputs,
    };
    assert_eq!(import_blocks(config, |_| {}).unwrap().next_height, BLOCK_COUNT);
}

fn measure_import(archive: &Archive) {
    for _ in 0..RUN_COUNT {
        let directory = TempDir::new().unwrap();
        for name in ["import of a file", "import repeated"] {
            measure_run(name, archive.byte_count, || {
                import_path(archive, &archive.path, &directory.path().join("a"))
            });
        }
        let fifo = create_fifo(directory.path());
        let mut producer = spawn_copy(&archive.path, &fifo);
        measure_run("import of a pipe", archive.byte_count, || {
            import_path(archive, &fifo, &directory.path().join("b"))
        });
        producer.wait().unwrap();
    }
}

fn start_executor(
    genesis: &Genesis,
    store: &Arc<Store>,
    pool: &BufferPool,
) -> (Executor, mpsc::Receiver<Outcome>) {
    let (sender, outcomes) = mpsc::channel();
    let options = ExecutorOptions {
        archive: None,
        decode_budget_bytes: u64::MAX,
        scratch_directory: std::env::temp_dir(),
        allows_missing_certificates: false,
        rebuild_start_height: None,
    };
    let executor =
        Executor::start(genesis.clone(), store.clone(), pool.clone(), options, move |report| match report {
            Report::Outcome(Outcome::ChainChanged { .. } | Outcome::InventoryChanged(_)) => {}
            Report::Outcome(outcome) => sender.send(outcome).unwrap(),
            report => panic!("{report:?}"),
        });
    (executor, outcomes)
}

/// Stores the headers, and returns for each epoch the droplets of a peel order over 300 slices.
fn plan_droplets(archive: &Archive, store: &Store, pool: &BufferPool) -> Vec<Vec<VerifiedDroplet>> {
    let offers: Vec<DropletId> = (0..300).flat_map(|slice| DropletId::list_slice(slice).take(10)).collect();
    let inputs = vec![ImportInput::Path(archive.path.clone())];
    let plan_epoch = |run: BlockRun| {
        let headers = store.read_headers(run.epoch?.get_heights()).unwrap();
        let layout = Arc::new(EpochLayout::new(&archive.genesis, headers).unwrap());
        let mut graph = PeelGraph::new(layout.get_symbol_count());
        offers.iter().for_each(|&offer| _ = graph.add_droplet(&layout.get_graph().get_neighbors(offer)));
        let plan = graph.plan_peel(None, |droplet| Some(graph.get_neighbors(droplet).len() as u32));
        let droplets = plan.steps.iter().map(|step| offers[step.droplet as usize]);
        Some(
            run.encode_droplets(layout, droplets, pool, |_| unreachable!("the run is a whole epoch"))
                .unwrap(),
        )
    };
    ArchiveReader::new(&archive.genesis, store, inputs, Spool::new(std::env::temp_dir(), 0))
        .map(Result::unwrap)
        .filter_map(plan_epoch)
        .collect()
}

fn measure_rebuild(archive: &Archive) {
    let pool = BufferPool::new();
    for target in ["/dev/null", "fifo", "file"].repeat(RUN_COUNT) {
        let directory = TempDir::new().unwrap();
        let store = Arc::new(Store::open(directory.path().join("data"), &archive.genesis).unwrap());
        let epochs = plan_droplets(archive, &store, &pool);
        let consumer =
            (target == "fifo").then(|| spawn_copy(&create_fifo(directory.path()), Path::new("/dev/null")));
        let config =
            OutputConfig { target: OutputTarget::Path(directory.path().join(target)), from_height: None };
        let (executor, outcomes) = start_executor(&archive.genesis, &store, &pool);
        executor.add_stream(
            StreamId::OUTPUT,
            open_output(&config, u64::MAX, &archive.genesis, &store).unwrap().0,
        );
        measure_run(&format!("rebuild to {target}"), archive.byte_count, || {
            run_rebuild(&executor, &outcomes, &store, epochs);
            executor.shutdown();
        });
        consumer.map(|mut consumer| consumer.wait().unwrap());
    }
}

/// Decodes each epoch while the one before it is delivered and its slice is stored.
fn run_rebuild(
    executor: &Executor,
    outcomes: &mpsc::Receiver<Outcome>,
    store: &Store,
    epochs: Vec<Vec<VerifiedDroplet>>,
) {
    // The numbers of unfinished decode jobs and other jobs.
    let mut pending_counts = [0, 0];
    let wait_for_counts = |pending_counts: &mut [usize; 2], limits: [usize; 2]| {
        while pending_counts[0] > limits[0] || pending_counts[1] > limits[1] {
            match outcomes.recv().unwrap() {
                Outcome::OutputChecked(_) => {}
                Outcome::Decoded { .. } | Outcome::DecoderOpened { result: Ok(_), .. } => {
                    pending_counts[0] -= 1
                }
                Outcome::Delivered { result: Ok(()), .. } | Outcome::SliceStored { result: Ok(()), .. } => {
                    pending_counts[1] -= 1
                }
                Outcome::DecoderClosed(_) => {}
                outcome => panic!("unexpected {outcome:?}"),
            }
        }
    };
    for (epoch, droplets) in (0..).zip(epochs) {
        executor.run_job(Job::OpenDecoder { epoch, slice: Some(0) });
        pending_counts[0] += 1;
        for droplet in droplets {
            executor.run_job(Job::Decode {
                epoch,
                droplet: droplet.get_id(),
                source: SOURCE,
                payload: droplet.into_buffer(),
            });
            pending_counts[0] += 1;
            wait_for_counts(&mut pending_counts, [DECODE_WINDOW, 2]);
        }
        wait_for_counts(&mut pending_counts, [0, 0]);
        let (heights, origin) = (store.get_epoch(epoch).unwrap().get_heights(), BlockOrigin::Decoder(epoch));
        executor.run_job(Job::StoreSlice { epoch, slice: 0, origin });
        executor.run_job(Job::Deliver {
            stream: StreamId::OUTPUT,
            heights,
            origin,
            certified_heights: Vec::new(),
        });
        executor.run_job(Job::CloseDecoder(epoch));
        pending_counts[1] += 2;
    }
    wait_for_counts(&mut pending_counts, [0, 0]);
}

fn measure_resume(archive: &Archive) {
    let pool = BufferPool::new();
    let directory = TempDir::new().unwrap();
    let store = Arc::new(Store::open(directory.path().join("data"), &archive.genesis).unwrap());
    let config =
        OutputConfig { target: OutputTarget::Path(directory.path().join("output")), from_height: None };
    let epochs = plan_droplets(archive, &store, &pool);
    let (executor, outcomes) = start_executor(&archive.genesis, &store, &pool);
    executor
        .add_stream(StreamId::OUTPUT, open_output(&config, u64::MAX, &archive.genesis, &store).unwrap().0);
    run_rebuild(&executor, &outcomes, &store, epochs);
    executor.shutdown();
    drop(executor);
    for (name, is_modified) in
        [("resume from a checkpoint", false), ("resume a modified file", true)].repeat(RUN_COUNT)
    {
        if is_modified {
            let file = std::fs::File::open(directory.path().join("output")).unwrap();
            file.set_modified(std::time::SystemTime::now()).unwrap();
        }
        let (executor, outcomes) = start_executor(&archive.genesis, &store, &pool);
        measure_run(name, archive.byte_count, || {
            let (sink, _) = open_output(&config, u64::MAX, &archive.genesis, &store).unwrap();
            executor.add_stream(StreamId::OUTPUT, sink);
            outcomes.iter().find(
                |outcome| matches!(outcome, Outcome::OutputChecked(needs) if needs.unverified_bytes == 0),
            );
        });
        executor.shutdown();
    }
}

fn measure_headers() {
    let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
    let mut batches = Vec::new();
    while builder.get_cursor().next_height < HEADER_COUNT {
        let first_height = builder.get_cursor().next_height;
        let heights = first_height..(first_height + 1).next_multiple_of(MAX_HEADERS_PER_REQUEST) + 1;
        let headers: Vec<_> = heights
            .map(|height| builder.append_header(height * 5000, BLOCK_BYTES as u32, &[1; 32]))
            .collect();
        let checkpoints = headers.iter().filter(|header| header.height.is_multiple_of(CHECKPOINT_INTERVAL));
        let certificates =
            checkpoints.map(|header| (header.height, builder.certify_header(header))).collect();
        batches.push((
            first_height,
            postcard::to_vec(&HeaderBatch::from_headers(&headers, certificates).unwrap()).unwrap(),
        ));
    }
    let byte_count = batches.iter().map(|(_, payload)| payload.len() as u64).sum();
    for _ in 0..RUN_COUNT {
        let directory = TempDir::new().unwrap();
        let store = Arc::new(Store::open(&directory, builder.get_genesis()).unwrap());
        let (executor, outcomes) = start_executor(builder.get_genesis(), &store, &BufferPool::new());
        measure_run("7 million headers", byte_count, || {
            for (first_height, payload) in batches.iter().cloned() {
                executor.run_job(Job::AppendHeaders {
                    source: SOURCE,
                    first_height,
                    payload: payload.into(),
                });
                assert!(matches!(outcomes.recv().unwrap(), Outcome::HeadersAppended { result: Ok(()), .. }));
            }
            executor.shutdown();
        });
    }
}
