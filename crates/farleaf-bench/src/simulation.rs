//! Generators that run in the virtual time of a simulator, with the checks of a real benchmark.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::path::Path;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use farleaf::Metrics;
use farleaf_fabric::{Fabric, Sleep};
use farleaf_tree::{Completion, Engine, EngineOptions, EngineState, Request, Statistics};
use futures::FutureExt;

use crate::arguments::RunArguments;
use crate::counters::Counters;
use crate::driver::Driver;
use crate::generator::{Command, Generator};
use crate::pace::Step;
use crate::plan::Plan;
use crate::record::{KindRecord, Record, SecondRecord};
use crate::scenario::Kind;
use crate::trace::TraceTables;
use crate::workload::{Mix, Workload};

pub use crate::pace::RAMP_SHARES;

/// The workload of a [`SimulatedFleet`].
#[derive(Clone, Debug)]
pub struct FleetOptions {
    /// A workload file, or the name of a built-in workload.
    pub workload: String,
    /// Lines of TOML that replace keys of the workload, such as `depot_count = 16`.
    pub overrides: Vec<String>,
    /// The size of the history.
    pub entry_count: u64,
    /// Sets `read_history_s` of a parcel workload that lacks it to the length of a history of this size.
    pub read_history_entries: Option<u64>,
    /// The number of generators.
    pub worker_count: u64,
    /// The bound on unfinished operations per generator.
    pub max_outstanding: usize,
    /// A read must see the writes of other generators that were due this long before it.
    pub write_timeout: Duration,
    /// The last generator runs each step this much later than the first.
    pub clock_skew: Duration,
    /// A generator that gets no reply collects due operations for this long. Each wake-up costs
    /// real time.
    pub batch_interval: Duration,
}

/// A command for all generators of a [`SimulatedFleet`].
#[derive(Clone, Copy, Debug)]
pub enum FleetCommand {
    /// Stores the history.
    Load,
    /// Starts operations for `warmup + duration`, and waits until all have finished.
    Run {
        /// Operations per second of all generators together.
        rate: f64,
        /// The time that is checked and not timed.
        warmup: Duration,
        /// The timed period.
        duration: Duration,
    },
    /// Scans every entry, and checks it against the writes so far.
    Verify,
    /// Closes the engines, which ends the programs.
    Close,
}

/// The timed operations of one type.
#[derive(Clone, Copy, Debug)]
pub struct OperationSummary {
    /// The number of operations.
    pub count: u64,
    /// The median, the 99th and the 99.9th percentile and the maximum of the latency.
    pub latencies: [Duration; 4],
    /// The mean number of round trips that the engine reported.
    pub round_trips: f64,
}

/// The operations of all types that ended in one second of a step.
#[derive(Clone, Copy, Debug)]
pub struct SecondSummary {
    /// The number of operations.
    pub count: u64,
    /// The 99th percentile of the latency, up to an eighth too high.
    pub p99: Duration,
    /// The longest latency, up to an eighth too high.
    pub max_latency: Duration,
}

/// The result of one [`FleetCommand`] in which no answer was wrong.
#[derive(Clone, Debug)]
pub struct CommandSummary {
    /// By type, such as `lookup`, `insert` or `scan`. A type without operations is absent.
    pub operations: BTreeMap<String, OperationSummary>,
    /// Each second of a step, warm-up included.
    pub timeline: Vec<SecondSummary>,
    /// The tables of the queues and the links in those seconds.
    pub trace: String,
    /// The entries that were loaded or scanned.
    pub entry_count: u64,
    /// Attempts that failed. Writes are repeated.
    pub failed_count: u64,
    /// Writes that exceeded the write timeout.
    pub late_write_count: u64,
    /// Answers that lack a write of another generator, which a late write may explain.
    pub unjudged_count: u64,
}

/// The state that a fleet shares with one generator.
struct Member {
    fabric: Rc<Fabric>,
    engine: RefCell<Engine>,
    command: Cell<Option<FleetCommand>>,
    completed_count: Cell<u64>,
    /// Whether its latencies count.
    is_timed: Cell<bool>,
    results: Rc<RefCell<Vec<Result<Record>>>>,
}

/// Generators that each own an [`Engine`]. The simulator polls their programs.
pub struct SimulatedFleet {
    plan: Plan,
    members: Vec<Rc<Member>>,
    results: Rc<RefCell<Vec<Result<Record>>>>,
}

impl SimulatedFleet {
    /// Creates a fleet without generators. It fails if the workload or `options` are invalid.
    pub fn new(options: &FleetOptions) -> Result<Self> {
        let (name, text) = Workload::load(Path::new(&options.workload))?.into();
        let mut keys: toml::Table = text.parse()?;
        keys.extend(options.overrides.join("\n").parse::<toml::Table>()?);
        let mut arguments = RunArguments::for_workload("parcel-mix");
        arguments.workload = Workload::parse(&name, &keys.to_string())?;
        if let (Mix::Parcel(mix), Some(entry_count)) =
            (&mut arguments.workload.mix, options.read_history_entries)
        {
            mix.read_history_s.get_or_insert(entry_count as f64 / mix.event_rate);
        }
        arguments.write_timeout = Some(options.write_timeout);
        arguments.clock_skew = options.clock_skew;
        let plan = arguments.create_plan(options.entry_count, options.worker_count, CLOCK_ERROR)?;
        let FleetOptions { max_outstanding, batch_interval, .. } = *options;
        let plan = Plan { max_outstanding, batch_interval, ..plan };
        Ok(Self { plan, members: Vec::new(), results: Rc::default() })
    }

    /// Returns the program of the next generator. Call it `worker_count` times.
    pub fn add_generator(
        &mut self,
        fabric: Rc<Fabric>,
        options: EngineOptions,
    ) -> impl Future<Output = ()> + use<> {
        let member = Rc::new(Member {
            engine: RefCell::new(Engine::new(fabric.clone(), options)),
            fabric,
            command: Cell::new(None),
            completed_count: Cell::new(0),
            is_timed: Cell::new(true),
            results: self.results.clone(),
        });
        let driver = EngineDriver { member: member.clone(), timer: None, next_completion: None };
        let generator =
            Generator::new(&self.plan, self.members.len() as u64, || Ok(Box::new(driver)));
        self.members.push(member.clone());
        run_generator(member, generator.expect("the driver exists"))
    }

    /// Has each generator start `command` at its next poll. The previous one must have finished.
    pub fn start_command(&self, command: FleetCommand) {
        self.members.iter().for_each(|member| member.command.set(Some(command)));
    }

    /// Returns whether every generator has finished the command.
    pub fn is_finished(&self) -> bool {
        self.results.borrow().len() == self.members.len()
    }

    /// Returns the result of the finished command. A wrong answer is an error.
    pub fn take_summary(&self) -> Result<CommandSummary> {
        let record: Record = self.results.take().into_iter().collect::<Result<_>>()?;
        let (findings, wrong_count) = (&record.findings, record.findings.count_wrong_answers());
        ensure!(
            wrong_count == 0,
            "{wrong_count} wrong answers: {:?}",
            findings.list_wrong_examples()
        );
        let summaries =
            Kind::COUNTED.map(|kind| (kind.to_string(), summarize_kind(record.get_kind(kind))));
        let traces: Vec<_> = record.timeline.iter().map(|it| it.trace.summarize()).collect();
        let traces = traces.iter().enumerate().filter_map(|it| Some((it.0, it.1.as_ref()?)));
        Ok(CommandSummary {
            trace: TraceTables(traces.collect()).to_string(),
            operations: summaries.into_iter().filter(|(_, summary)| summary.count > 0).collect(),
            timeline: record.timeline.iter().map(summarize_second).collect(),
            entry_count: record.entry_count,
            failed_count: findings.failed_operations,
            late_write_count: findings.late_writes,
            unjudged_count: findings.count_unjudged_answers(),
        })
    }

    /// Returns the number of requests that have succeeded so far.
    pub fn count_completions(&self) -> u64 {
        self.members.iter().map(|member| member.completed_count.get()).sum()
    }

    /// Sets whether the latencies and the failures of generator `index` count. Its answers always do.
    pub fn set_timed(&self, index: usize, is_timed: bool) {
        self.members[index].is_timed.set(is_timed);
    }

    /// Returns the state of the engine of generator `index`.
    pub fn get_state(&self, index: usize) -> EngineState {
        self.members[index].engine.borrow().get_state()
    }

    /// Returns the statistics of each engine.
    pub fn list_statistics(&self) -> Vec<Statistics> {
        self.members.iter().map(|member| member.engine.borrow().get_statistics()).collect()
    }
}

/// Virtual clocks agree, so this only covers rounding.
const CLOCK_ERROR: Duration = Duration::from_micros(1);

fn summarize_second(SecondRecord { latency_us, .. }: &SecondRecord) -> SecondSummary {
    let [p99, max_latency] =
        [0.99, 1.0].map(|quantile| Duration::from_micros(latency_us.get_quantile(quantile)));
    SecondSummary { count: latency_us.get_count(), p99, max_latency }
}

fn summarize_kind(record: &KindRecord) -> OperationSummary {
    let get_latency = |quantile| Duration::from_micros(record.latency_us.get_quantile(quantile));
    OperationSummary {
        count: record.latency_us.get_count(),
        latencies: [0.5, 0.99, 0.999, 1.0].map(get_latency),
        round_trips: record.round_trips.get_mean(),
    }
}

impl Member {
    /// Polls the engine until `get_output` returns a value.
    async fn run_engine_until<T>(&self, get_output: impl Fn(&Engine) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut engine = self.engine.borrow_mut();
            engine.poll(context);
            get_output(&engine).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn get_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_nanos(self.fabric.get_time().0)
    }
}

async fn run_generator(member: Rc<Member>, mut generator: Generator) {
    loop {
        let command = match member.run_engine_until(|_| member.command.take()).await {
            FleetCommand::Load => Command::Load,
            FleetCommand::Run { rate, warmup, duration } => Command::Run(Step {
                wall_start: member.get_time(),
                event_start: generator.get_event_time(),
                rate,
                warmup,
                duration,
                max_lag: None,
                schedule_end: None,
                ramp: Duration::ZERO,
            }),
            FleetCommand::Verify => Command::Verify,
            FleetCommand::Close => break,
        };
        let mut result = generator.run_command(command).await;
        if let Ok(record) = &mut result
            && !member.is_timed.get()
        {
            let mut findings = std::mem::take(record).findings;
            findings.failed_operations = 0;
            record.findings = findings;
        }
        member.results.borrow_mut().push(result);
    }
    member.engine.borrow_mut().close();
    let is_closed = |engine: &Engine| matches!(engine.get_state(), EngineState::Closed);
    member.run_engine_until(|engine| is_closed(engine).then_some(())).await;
    member.results.borrow_mut().push(Ok(Record::default()));
}

struct EngineDriver {
    member: Rc<Member>,
    /// The timeout of the current turn.
    timer: Option<Sleep>,
    next_completion: Option<Completion>,
}

impl Driver for EngineDriver {
    fn submit(&mut self, tag: u64, request: Request) {
        self.member.engine.borrow_mut().submit(tag, request);
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        self.timer = Some(self.member.fabric.sleep(timeout));
        Ok(())
    }

    fn poll_turn_end(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut engine = self.member.engine.borrow_mut();
        engine.poll(context);
        self.next_completion = self.next_completion.take().or_else(|| engine.pop_completion());
        match &mut self.timer {
            Some(timer) if self.next_completion.is_none() => timer.poll_unpin(context),
            _ => Poll::Ready(()),
        }
    }

    fn get_virtual_time(&self) -> Option<SystemTime> {
        Some(self.member.get_time())
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        let pop_next = || self.member.engine.borrow_mut().pop_completion();
        let completion = self.next_completion.take().or_else(pop_next)?;
        self.member.completed_count.update(|count| count + u64::from(completion.result.is_ok()));
        Some(completion)
    }

    fn get_metrics(&self) -> Option<Metrics> {
        Some(Metrics::collect(&self.member.engine.borrow(), &self.member.fabric))
    }

    /// The simulator reads the counters of all fabrics at one instant instead.
    fn get_counters(&self) -> Counters {
        Counters::new()
    }
}
