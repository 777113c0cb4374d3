//! The pass schedule against modelled clients, in virtual time.

use std::collections::VecDeque;
use std::time::Duration;

use super::passes::{Pass, PassSchedule};
use crate::address::ClientGroup;
use crate::wire::manifest_job::CopyId;

const STEP: Duration = Duration::from_millis(100);
const PASS_TIME: Duration = Duration::from_secs(1);

fn get_group(index: usize) -> ClientGroup {
    ClientGroup::Host([127, 0, (index >> 8) as u8, index as u8].into())
}

/// Copies two epochs at a time, and downloads one droplet in each `droplet_step_count` steps.
struct Volunteer {
    start_at: Duration,
    droplet_step_count: u32,
    /// Each epoch that remains, with its received responses: the hashes, then 12 droplets.
    epochs: VecDeque<(u64, u32)>,
}

#[derive(Clone, Copy)]
struct Model {
    volunteer_count: u32,
    epoch_count: u64,
    slice_count: usize,
    arrival_interval: Duration,
    max_droplet_step_count: u32,
    /// Each asks for the hashes of a new epoch at every step.
    liar_count: usize,
}

const MODEL: Model = Model {
    volunteer_count: 100,
    epoch_count: 100,
    slice_count: 400,
    arrival_interval: Duration::ZERO,
    max_droplet_step_count: 1,
    liar_count: 0,
};

impl Model {
    /// Returns the number of passes until all volunteers have their slices, and that time.
    fn run_volunteers(self) -> (u64, Duration) {
        let mut schedule = PassSchedule::new(self.slice_count, self.slice_count);
        let mut volunteers = Vec::from_iter((0..self.volunteer_count).map(|index| Volunteer {
            start_at: index * self.arrival_interval,
            droplet_step_count: 1 + index % self.max_droplet_step_count,
            epochs: (0..self.epoch_count).map(|epoch| (epoch, 0)).collect(),
        }));
        let (mut running, mut pass_count) = (None::<(Duration, Pass)>, 0);
        for (step, now) in (0..1_000_000).map(|step| (step, step * STEP)) {
            for (index, volunteer) in
                volunteers.iter_mut().enumerate().filter(|(_, volunteer)| now >= volunteer.start_at)
            {
                let epochs = &mut volunteer.epochs;
                let mut has_bandwidth = step % volunteer.droplet_step_count == 0;
                for (epoch, response_count) in epochs.iter_mut().take(2) {
                    let id = CopyId { epoch: *epoch, slice: index as u32 };
                    let response = match response_count {
                        0 => schedule.request_hashes(
                            now,
                            get_group(index),
                            id,
                            (*epoch + 1).min(self.epoch_count - 1),
                        ),
                        _ if std::mem::take(&mut has_bandwidth) => {
                            schedule.request_droplet(now, get_group(index), id)
                        }
                        _ => None,
                    };
                    *response_count += u32::from(response.is_some());
                }
                epochs.retain(|&(_, response_count)| response_count < 13);
            }
            for index in 1000..1000 + self.liar_count {
                let epoch = (index as u64) << 32 | u64::from(2 * step);
                schedule.request_hashes(now, get_group(index), CopyId { epoch, slice: 0 }, epoch + 1);
            }
            if let Some((_, pass)) = running.take_if(|(end_at, _)| now >= *end_at) {
                schedule.finish_pass(now, &pass, vec![(); pass.client_counts.len()]);
                assert!(schedule.slices.len() <= self.slice_count);
                pass_count += 1;
            }
            running = running.or_else(|| Some((now + PASS_TIME, schedule.start_pass(now)?)));
            if volunteers.iter().all(|volunteer| volunteer.epochs.is_empty()) {
                return (pass_count, now);
            }
        }
        panic!("the volunteers do not finish");
    }
}

#[test]
fn volunteers_that_start_together_share_one_pass_of_each_epoch() {
    assert_eq!(MODEL.run_volunteers().0, MODEL.epoch_count);
}

#[test]
fn volunteers_with_different_starts_and_speeds_still_share_most_passes() {
    let model = Model { arrival_interval: Duration::from_secs(1), max_droplet_step_count: 4, ..MODEL };
    let (pass_count, _) = model.run_volunteers();
    assert!(pass_count <= 10 * model.epoch_count, "{pass_count}");
}

#[test]
fn memory_for_few_slices_only_multiplies_the_passes() {
    let (pass_count, _) = Model { slice_count: 20, epoch_count: 10, ..MODEL }.run_volunteers();
    assert!((50..=120).contains(&pass_count), "{pass_count}");
}

#[test]
fn a_third_of_liars_gets_at_most_its_share_of_the_passes() {
    let (pass_count, _) = Model { liar_count: 50, epoch_count: 300, ..MODEL }.run_volunteers();
    assert!(pass_count <= 450, "{pass_count}");
}

#[test]
fn a_client_that_downloads_nothing_causes_one_pass_in_ten_seconds() {
    let mut schedule = PassSchedule::new(1000, 1000);
    let passes = (0..1000).filter_map(|step: u32| {
        let (now, epoch) = (step * STEP, u64::from(step) * 100);
        schedule.request_hashes(now, get_group(0), CopyId { epoch, slice: step }, epoch + 1);
        schedule.start_pass(now).map(|pass| schedule.finish_pass(now, &pass, vec![()]))
    });
    assert_eq!(passes.count(), 12);
}
