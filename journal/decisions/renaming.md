# The renaming

**Problem.** A reading of the code found that over a third of the core's classes did not say what they were, and that 35
names were used more than once (not our own figures). The code spoke of shares, reigns, seats and vigils where the field
says tasks, leader terms, replicas and watchdogs.

**What we did.** 599 classes were renamed in one commit that changes no behaviour, with the methods and variables
that were named after them. A throwaway program on javac's tree API resolved every identifier, because a text search
cannot tell one `Report` from another. It also reported any variable that a new name would have hidden; there was one.
Comments were then rewritten by hand. Journal entries written before that commit keep the old names, and the table below
translates them.

The modules moved too: `base` is `core`, `language` is `compiler`, `engine` is `runtime` and `cluster` is `server`. The stage
plan and storage's interfaces are in `core`, so `runtime` and `storage` depend on nothing else, and the Java client is a
module that does not depend on the server.

| old package | old and new names |
| --- | --- |
| base/columns | `Packing` → `ColumnCodec`, `Selection` → `SelectionVectors`, `Symbols` → `SymbolDictionary` |
| base/memory | `Native` → `NativeAccess`, `Span` → `NativeArray` |
| base/routing | `Grid` → `RelayGrid`, `Routing` → `RoutingPolicy` |
| base/table | `Bounds` → `ValueRange`, `Directory` → `BucketDirectoryWriter`, `Field` → `PackedField`, `Field.Placed` → `PackedField.Accessor`, `FileSymbols` → `FileSymbolReader`, `Grouping` → `RowGrouper`, `Header` → `TableHeader`, `Key` → `KeyColumns`, `Layout` → `TableLayout`, `Pile` → `SortedRunBuffer`, `Repeats` → `DuplicateFinder`, `Run` → `BinnedRun`, `Survey` → `StatisticsCollector`, `SymbolPlaces` → `FileSymbolWriter`, `Tray` → `CountingSortBuffer` |
| base/wire | `Format` → `ValueFormat`, `Formats` → `ValueFormats`, `Input` → `WireReader`, `Output` → `WireWriter` |
| benchmarks | `Loss` → `NodeLoss`, `Peer` → `PeerEngine`, `Question` → `WorkloadInstance`, `Report` → `BenchmarkReport`, `Run` → `TimedRun`, `Run.Sort` → `TimedRun.Phase`, `Settings` → `BenchmarkOptions`, `Settings.Rival` → `BenchmarkOptions.PeerSystem`, `Summary` → `RunSummary`, `Testbed` → `BenchmarkCluster`, `Trial` → `AccreteTrial` |
| benchmarks/sharing | `Crowd` → `ConcurrentAnalystsScenario`, `Errand` → `CheckedQuery`, `Forest` → `SavedTrees`, `Forest.Way` → `SavedTrees.LookupMethod`, `Formula` → `FormulaRelation`, `Hubs` → `HotKeyScenario`, `Laboratory` → `ScenarioContext`, `Lookups` → `TreeLookupScenario`, `Paths` → `ShortestPathQueries`, `Scenario` → `ContentionScenario`, `Waste` → `WastedJoinsScenario`, `WideRows` → `WideRowsScenario` |
| cli | `Failures` → `ErrorReporter`, `Rehearsal` → `AotCacheTraining` |
| cli/command | `Converters` → `OptionConverters`, `NodeSize` → `NodeSizeOptions`, `Root` → `RootCommand`, `Whereabouts` → `ClusterLocation` |
| cli/command/cluster | `NodeName` → `AdvertisedAddress` |
| cli/command/query | `Conclusion` → `FinishedQuery` |
| cli/files | `InputFiles` → `InputOptions`, `OutputFiles` → `OutputOptions` |
| cli/local | `Home` → `UserHome`, `Layout` → `LocalClusterConfig`, `Machine` → `MachineResources`, `Ports` → `PortRegistry`, `Readiness` → `StartupWaiter` |
| cli/terminal | `Failure` → `CommandFailure`, `QueryWatcher` → `QueryProgressPrinter`, `Reports` → `TextReports`, `TextGrid` → `TextTable` |
| client | `Attempt` → `RequestAttempt`, `Call` → `HedgedCall`, `Connection` → `ClusterConnection`, `Lanes` → `LoadInterleaving`, `Meter` → `ProgressListener`, `Pages` → `ResultReader`, `Parallel` → `ParallelJobs`, `Request` → `ApiRequest`, `Roster` → `KnownNodes`, `Split` → `SourceSplit`, `Transport` → `ClientTransport` |
| cluster | `Core` → `NodeRuntime`, `ListeningPort` → `ListenerConfig`, `NodeSettings` → `ServerSettings`, `Nodes` → `InProcessCluster`, `Switchboard` → `FrameDispatcher` |
| cluster/api | `Dataset` → `DatasetInfo`, `Load` → `LoadApi`, `NullOnlyIfNullable` → `RequiredFieldIntrospector`, `Output` → `OutputInfo`, `Reply` → `HttpReply`, `Signature` → `ProgramSignature`, `Snapshot` → `SnapshotInfo`, `Submission` → `QuerySubmission`, `Token` → `AccessToken` |
| cluster/calls | `Calls` → `RpcChannel` |
| cluster/consensus | `Applied` → `AppliedState`, `Electorate` → `VoteCollector`, `Fellows` → `CoordinatorPeers`, `Gaps` → `LogGapCheck`, `Group` → `TestCoordinators`, `Lag` → `LeaderDiskLag`, `LogReader` → `RatisStateMachine`, `Peers` → `RatisIds`, `Probation` → `RestartGuard`, `Replica` → `RatisServer`, `Request` → `ConsensusRequest`, `Request.Ask` → `ConsensusRequest.GetStatus`, `Standing` → `CoordinatorStatus`, `Watch` → `ElectionMonitor` |
| cluster/http | `Conversation` → `HttpConnection`, `Handler` → `RequestHandler`, `Inbound` → `BlockingRequestReader` |
| cluster/process | `Build` → `BuildId`, `Courtesy` → `ThreadPriority`, `QueuedHandler` → `AsyncLogHandler`, `Threads` → `ThreadScheduler` |
| cluster/routes | `Answers` → `ResultCache`, `Answers.Compiled` → `ResultCache.CachedResult`, `Api` → `HttpApi`, `Fingerprint` → `FileFingerprint`, `Metrics` → `MetricsRoute`, `OpenPages` → `PublicPages`, `PageRoutes` → `ResultPageRoutes`, `Recent` → `LruCache`, `Request` → `RouteRequest`, `RowReader` → `PartRowReader`, `Site` → `LocalNode`, `Slots` → `ConcurrencyLimit`, `Sources` → `LoadTaskPlanner`, `Sources.Opening` → `LoadTaskPlanner.LazySource`, `Sources.Ticket` → `LoadTaskPlanner.TaskDescriptor`, `Views` → `ClusterViews` |
| cluster/security | `Invitations` → `SignInCodes`, `Tokens` → `TokenSigner` |
| cluster/transport | `Endpoint` → `RecordingEndpoint`, `Hello` → `PeerHandshake`, `Link` → `PeerLink`, `LinkWatcher` → `LinkListener`, `OtherBuilds` → `BuildMismatches`, `PacketBudget` → `WriteRateLimiter`, `Reception` → `ProtocolDetector`, `Rest` → `WriteCoalescer`, `Transport` → `TcpTransport` |
| control | `Candidacy` → `LeaderLifecycle`, `Dispatcher` → `StateDispatcher`, `Instructions` → `OrdersBuilder`, `NodeSettings` → `ControlSettings`, `Planning` → `PlannerThread` |
| control/api | `Answer` → `QueryResult`, `ClusterStatus` → `ClusterReport`, `Provenance` → `BlockOrigin`, `QueryStatus` → `QueryReport`, `Service` → `ClusterService` |
| control/data | `Datasets` → `DatasetManager`, `Intake` → `LoadingTable`, `Loads` → `LoadManager`, `Sweeper` → `CatalogGc` |
| control/gateway | `Calls` → `LeaderClient`, `Uploads` → `BlockUploader` |
| control/leader | `OpenRequests` → `PendingRequests`, `OpenRequests.Ticket` → `PendingRequests.RequestKey` |
| control/membership | `Allowance` → `ProbeRateLimiter`, `Applicants` → `JoinRequests`, `Applicants.Applicant` → `JoinRequests.Joiner`, `Damper` → `EpochBackoff`, `Detector` → `FailureDetector`, `Detector.Loss` → `FailureDetector.Failure`, `Disputes` → `PartialNetworkPartitions`, `Margin` → `DecayingDelayBound`, `Membership` → `MembershipManager`, `Membership.Faults` → `MembershipManager.FaultListener`, `Patience` → `AdaptiveTimeout`, `RollCall` → `FastFailureDetector`, `Seating` → `Rebalancer`, `Succession` → `Takeover` |
| control/message | `Message` → `ControlMessage`, `Message.Ask` → `ControlMessage.Call`, `Message.Echo` → `ControlMessage.ProbeReply`, `Message.Hello` → `ControlMessage.JoinRequest`, `Message.Passed` → `ControlMessage.Forwarded`, `Message.Roll` → `ControlMessage.FastProbe`, `Message.Tell` → `ControlMessage.CallReply`, `Post` → `ControlSender`, `Reply` → `LeaderReply`, `Reply.Slot` → `LeaderReply.BlockPlacement`, `Request` → `LeaderRequest` |
| control/placement | `SeatCounts` → `ReplicaCounts`, `Shares` → `OwnerBalancer`, `Speeds` → `NodeSpeeds`, `Weights` → `NodeWeights` |
| control/query | `Admission` → `QueryAdmission`, `Compiled` → `CompiledQuery`, `Endings` → `QueryFinisher`, `Histories` → `HistoryRecorder`, `Imbalance` → `SkewPolicy`, `Losses` → `LostTableHandler`, `Queries` → `QueryManager`, `Quota` → `StageQuota`, `Run` → `ActiveQuery`, `Run.GivenUp` → `ActiveQuery.AbandonedStage`, `Run.Planning` → `ActiveQuery.PendingPlan`, `Runs` → `QueryScheduler`, `Snapshots` → `SnapshotManager`, `StageDecisions` → `StageDecisionHandler`, `Stages` → `StageLifecycle`, `Statuses` → `StatusReporter` |
| control/reign | `Census` → `ReplicaTracker`, `Journal` → `WorkingState`, `Journal.Round` → `WorkingState.QuorumRound` |
| control/state | `Block` → `LoadedBlock`, `Change` → `LogEntry`, `Contents` → `TableParts`, `Counters` → `IdCounters`, `Dataset` → `DatasetEntry`, `Dataset.Stored` → `DatasetEntry.StoredRelation`, `Description` → `TableDescription`, `Ending` → `QueryOutcome`, `Entry` → `CatalogueEntry`, `History` → `QueryHistoryEntry`, `History.Setback` → `QueryHistoryEntry.Recovery`, `Identity` → `NodeIdentity`, `Kept` → `CachedIndex`, `Key` → `EntryKey`, `Kind` → `EntryKind`, `Load` → `LoadEntry`, `Moment` → `ClusterTime`, `Receipt` → `RequestReceipt`, `Roster` → `ClusterView`, `Seats` → `ReplicaSet`, `Showing` → `SnapshotWatermark`, `Shown` → `PublishedSnapshot`, `Stage` → `RunningStage`, `Stage.Exposure` → `RunningStage.PendingSnapshot`, `Submission` → `SubmissionEntry`, `Work` → `SealedWork` |
| control/tree | `Courier` → `TreeRouter`, `Courier.Case` → `TreeRouter.Accusation`, `Relay` → `TreeNode`, `Replica` → `SharedStateCopy`, `Tree` → `ControlTree`, `Uplink` → `ReportBuffer`, `Uplink.Held` → `ReportBuffer.NumberedReport`, `Vigil` → `LeaderWatchdog`, `WakingClock` → `PauseFreeClock`, `Watch` → `PeerMonitor` |
| engine | `Engine.Early` → `Engine.EarlyFrame` |
| engine/checkpoint | `CheckpointMessage.Piece` → `CheckpointMessage.Chunk`, `CheckpointMessage.Reminder` → `CheckpointMessage.StatusRequest`, `Cut` → `IncrementalCheckpoint`, `Keeper` → `CheckpointReceiver`, `Restorer` → `CheckpointRestorer`, `Streamer` → `CheckpointSender` |
| engine/exchange | `Credits` → `CreditWindows`, `Credits.Debt` → `CreditWindows.CreditKey`, `Frames` → `FrameCodec`, `Relays` → `RelayPartitions`, `Routes` → `RoutingTable`, `RunMerger` → `AdjacentRowCombiner`, `Sender` → `ChannelSender`, `SentCache` → `SenderCombiner`, `Shipper` → `FrameWriter` |
| engine/expression | `Evaluator` → `ExpressionEvaluator`, `Kernel` → `ExpressionKernel`, `OrderKernels` → `ComparisonKernels`, `RowFaults` → `RowErrors`, `Rows` → `ExpressionRows` |
| engine/partition | `Scan` → `TableScan`, `Standing` → `CheckpointMetadata` |
| engine/pipeline | `Blueprint` → `FragmentedPlan`, `Blueprint.Origin` → `FragmentedPlan.FiringSource`, `Calculation` → `ExpressionOperator`, `Chain` → `OperatorChain`, `Enumeration` → `RangeOperator`, `Expansion` → `ExpandingOperator`, `GroupIndex` → `GroupHashTable`, `GroupSeek` → `GroupHashJoin`, `HubGauge` → `HubDetector`, `Lengths` → `AdditiveRecursion`, `Operator` → `VectorOperator`, `Segment` → `PlanFragment`, `Segment.Siding` → `PlanFragment.MaterializationPoint`, `Shortcut` → `ColocatedJoinRewrite`, `Sieve` → `BloomFilter`, `Site` → `PartitionContext`, `StoreProbe` → `StoreJoin`, `TableProbe` → `IndexJoin`, `TableSearch` → `IndexLookup`, `Vector` → `RowVector` |
| engine/port | `Checkpoints` → `CheckpointStorage`, `Decisions` → `StageDecisions`, `Decisions.Durable` → `StageDecisions.DurablePart`, `Decisions.Written` → `StageDecisions.WrittenTable`, `Orders` → `ClusterOrders`, `Parts` → `PartStorage`, `Progress` → `StageProgress`, `Sizing` → `RuntimeLimits`, `Strain` → `LoadStats` |
| engine/sealing | `Gatherer` → `SmallResultCollector`, `Harvest` → `StageOutput`, `Harvest.Loose` → `StageOutput.InlineRows`, `Publisher` → `PartPublisher`, `Reducer` → `GroupAggregator`, `Sealer` → `PartBuilder`, `Sealing` → `SealJob` |
| engine/store | `Cursor` → `SequentialPending`, `Feed` → `FactSource`, `Forest` → `SpanningForestSource`, `Front` → `FrontierStats`, `HubWatch` → `HeavyHitterSketch`, `KeyIndex` → `RowHashIndex`, `LinkStore` → `UnionFindStore`, `Lookup` → `StoreIndex`, `Pending` → `PendingFacts`, `PileStore` → `AppendOnlyStore`, `Plot` → `LocalUnionFind`, `Scratch` → `ScratchBuffers`, `Stamps` → `FiringQueue`, `TotalStore` → `SlicedCountStore`, `Unsaved` → `DirtyBitmap`, `UnsavedSuffix` → `DirtySuffix`, `ValueStore` → `BestValueStore` |
| engine/termination | `Activity` → `WorkerActivity`, `Ledger` → `BatchCounter`, `Quiescence` → `TerminationDetector`, `Tally` → `BatchCounts` |
| engine/wave | `Chronicle` → `StageMetrics`, `Conductor` → `StageCoordinator`, `Generations` → `GenerationClock`, `Horizon` → `DeltaSteppingWindow`, `Pacer` → `WavePacer`, `Report` → `WaveReport`, `Report.Load` → `WaveReport.Workload`, `Report.Roll` → `WaveReport.PartitionCounts`, `Report.Usage` → `WaveReport.NodeUsage`, `Tree` → `WaveTree`, `Waves` → `WaveAgent`, `Waves.Poll` → `WaveAgent.OpenWave` |
| engine/worker | `Account` → `MemoryAccount`, `Agenda` → `DeltaScheduler`, `Agenda.Origin` → `DeltaScheduler.SourceState`, `Arrears` → `ReplayProgress`, `Arrears.Debt` → `ReplayProgress.Replay`, `Assignment` → `StageAssignment`, `Courtesy` → `LongQueryThrottle`, `Evaluation` → `EpochEvaluation`, `Evaluation.Passage` → `EpochEvaluation.ExchangeReader`, `Footprint` → `WorkingSet`, `Holding` → `OwnedPartition`, `Meter` → `WorkCounters`, `OpenPart` → `InputPart`, `Reporter` → `WaveHandler`, `Room` → `MemoryAdmission`, `Rotation` → `SpillScheduler`, `Settling` → `HotKeyDebouncer`, `Settling.Name` → `HotKeyDebouncer.FactId`, `Settling.Watch` → `HotKeyDebouncer.DeferredFact`, `Share` → `StageTask`, `Stowage` → `OutOfCoreRecovery`, `Surroundings` → `WorkerContext`, `Visit` → `PartitionResidency`, `Worker.Turn` → `Worker.ScheduledTask` |
| formats | `Format` → `FileFormat`, `Reading` → `TestInputs` |
| formats/common | `Conversion` → `ColumnConversion`, `Directive` → `FileDirective`, `Encoder` → `RowEncoder`, `Library` → `ReaderGuard`, `Problems` → `FileErrors`, `Split` → `FileSplit` |
| formats/hdf5 | `Hdf5Tree` → `Hdf5Paths`, `Preset` → `TreeFormatPreset`, `Slice` → `Hdf5Slice` |
| formats/parquet | `LengthCheck` → `ParquetLengthCheck`, `Pages` → `ParquetPages`, `ParquetSplits.Run` → `ParquetSplits.RowGroupRange` |
| formats/text | `BadField` → `BadFieldException`, `Dialect` → `TextDialect`, `Digits` → `DecimalParser`, `Fields` → `FieldTokenizer`, `Layout` → `FieldMapping`, `Lines` → `LineBuffer`, `Preamble` → `TextHeader` |
| language | `Listing` → `ProgramListing`, `Samples` → `SamplePrograms` |
| language/check | `Alternatives` → `DisjunctiveNormalForm`, `Budget` → `ExpansionBudget`, `Condition` → `Conjunct`, `Constants` → `ConstantTyping`, `Dependencies` → `DependencyGraph`, `Directives` → `IoDirectiveChecker`, `Domain` → `DeclaredType`, `Domains` → `TypeDeclarations`, `Errors` → `ErrorCollector`, `Goal` → `UntypedLiteral`, `Monotonicity.Motion` → `Monotonicity.Dependence`, `Places` → `SourceMap`, `Scope` → `BodyFlattener`, `Scope.Flat` → `BodyFlattener.FlatBody`, `Signature` → `OperatorSignature`, `Spelling` → `NameSuggestions`, `StronglyConnected` → `StronglyConnectedComponents`, `Typing` → `RuleTyping`, `Unknown` → `TypeVariable` |
| language/plan | `Expression.Faults` → `Expression.ErrorCode`, `Fault` → `EvaluationError`, `Seal.Kept` → `Seal.Cached`, `Seal.Shown` → `Seal.Visible`, `Seal.Working` → `Seal.Temporary`, `Source.Forest` → `Source.LocalComponents`, `Step.Here` → `Step.PartitionNumber`, `Step.Miss` → `Step.AntiSeek` |
| language/planner | `Next` → `NextAction`, `Situation` → `PlanningContext`, `StageText` → `StagePrinter`, `Thresholds` → `PlannerThresholds` |
| language/planner/components | `Components` → `ComponentsPlanner`, `Drawing` → `PhysicalPlanBuilder`, `Forests` → `UnionFindPlanner`, `Gates` → `VertexFilters`, `Giant` → `AfforestSampling`, `Labelling` → `ComponentsProblem`, `Mirroring` → `StoredSymmetryCheck`, `Propagation` → `LabelPropagation`, `Recognition` → `ComponentsMatcher`, `Strays` → `ResidualEdges`, `Symmetry` → `SymmetryProof` |
| language/planner/extent | `Extent` → `RelationStats`, `Feed` → `RelationSource`, `Indexes` → `IndexCatalog`, `Skew` → `SkewEstimator` |
| language/planner/lowering | `Aggregation` → `AggregateLowering`, `Audit` → `ErrorCheck`, `Lowering.TooIntricate` → `Lowering.TooManyCases`, `Reducing` → `ReductionPlanner`, `Scope` → `LoweringScope` |
| language/planner/passes | `Bands` → `BandJoinExpansion`, `Bypass` → `InlineRelations`, `Closure` → `LinearizeClosures`, `Demand` → `ViewUsageStats`, `Filters` → `InlineFilters`, `Focus` → `MagicSets`, `Inversion` → `EqualitySolving`, `JoinIndex` → `MaterializedJoinView`, `KeptCounts` → `MaterializedCountView`, `KeptJoins` → `MaterializeViews`, `Optimism` → `SpeculativeTop1` |
| language/planner/stage | `Draft` → `PartialPlan`, `Estimate` → `ClauseEstimate`, `Flow` → `CostEstimate`, `GroupPlan` → `RecursiveGroupPlanner`, `Moves` → `AccessPathEnumerator`, `Seeks` → `GroupLocalJoin`, `Slicing` → `SkewJoinRewrite`, `Splitting` → `BinaryJoinSplitter` |
| language/planner/worklist | `Prefixes` → `PrefixMaterializer`, `Views` → `ProjectionInliner` |
| language/program | `Directive` → `IoDirective`, `Operator` → `ScalarOperator`, `Patterns` → `MatchPatterns`, `Position` → `SourcePosition` |
| language/syntax | `Operators` → `OperatorSyntax`, `Span` → `SourceSpan`, `Statement.Parameter` → `Statement.IoOption`, `Statement.Transfer` → `Statement.IoStatement`, `Tokens` → `TokenStream`, `Unsupported` → `UnsupportedFeature` |
| storage/download | `Borrowed` → `PartLease`, `Destination` → `DownloadSink`, `Download.Urgency` → `Download.Priority`, `Downloads` → `DownloadScheduler`, `Intake` → `PartFetcher`, `Intake.Wish` → `PartFetcher.FetchRequest`, `Reads` → `PartReads`, `Repair` → `ReplicaRepair`, `Search` → `SourceSearch` |
| storage/files | `Disposal` → `ReplicaGc`, `Fullness` → `DiskFullMonitor`, `Patrol` → `Scrubber`, `Writeback` → `BackgroundSync` |
| storage/local | `Backing` → `RegionBacking`, `Kernel` → `KernelMemoryStats`, `Pressure` → `PageCachePressure`, `Region` → `AddressRegion` |
| storage/manifest | `Holdings` → `ReplicaReport` |
| storage/message | `Frame` → `StorageFrame`, `Message` → `StorageMessage`, `Surroundings` → `StorageIo`, `Surroundings.Chore` → `StorageIo.DiskAction`, `Surroundings.Errand` → `StorageIo.DiskCall` |
| storage/upload | `Publication` → `PartUpload`, `Publications` → `PartUploads`, `Supply` → `ChunkServer`, `Supply.Request` → `ChunkServer.ChunkRequest` |
| verification/faults | `Workload` → `ClientOptions` |
| verification/faults/clients | `Analyst` → `MixedAnalyst`, `Batches` → `InMemoryRows`, `Crowd` → `ClientPool`, `Desk` → `AnalystSession`, `Drill` → `StressQueries`, `Inquiry` → `SubmittedQuery`, `Ledger` → `AppendedDataset`, `Puzzle` → `RandomQueries`, `Question` → `CheckedQuery`, `Sampler` → `RowSampler`, `Specialist` → `HeavyAnalyst`, `Study` → `GeneratedJob`, `Target` → `TargetCluster`, `Wiretap` → `RecordingTransport` |
| verification/faults/history | `Event.Weighed` → `Event.MemoryMeasured`, `Life` → `QueryHistory`, `Rows` → `RowSample`, `Seen` → `TimedReply` |
| verification/faults/local | `Disks` → `DiskFaults`, `Processes` → `ProcessSignals`, `Scales` → `MemoryMonitor`, `Vandal` → `LocalFaultInjector`, `Vandal.Blow` → `LocalFaultInjector.LocalFault` |
| verification/faults/promises | `Appends` → `DatasetLoads`, `Costs` → `RecoveryTimes`, `Shorthand` → `RecordShorthand` |
| verification/library | `Rows` → `RelationRows` |
| verification/programs | `Classic` → `ClassicProgram`, `Dice` → `SeededRandom`, `Domain` → `ValueDomain`, `Scope` → `BoundVariables`, `Shape` → `DeclaredRelation`, `Size` → `ExampleSize`, `Terms` → `ExpressionWriter` |
| verification/reference | `Blocks` → `RowBlocks`, `Budget` → `StepBudget`, `Contents` → `DerivedRows`, `Incomputable` → `UndefinedValue`, `Motif` → `ProgramPattern`, `Outcome.Faulted` → `Outcome.EvaluationFails`, `Reference` → `ReferenceEvaluator`, `Solver` → `BodySolver` |
| verification/simulator | `Analyst` → `SimulatedAnalyst`, `Campaign` → `ScenarioBatch`, `Client` → `SimulatedClient`, `Cluster` → `SimulatedCluster`, `Crowd` → `LargeCluster`, `Damage` → `FaultInjector`, `Departures` → `MembershipLog`, `Equipment` → `DrillSettings`, `Inquiry` → `QuerySession`, `Inquiry.Shown` → `QuerySession.TimedAnswer`, `Layout` → `ClusterShape`, `Loader` → `DatasetLoader`, `Machine` → `SimulatedMachine`, `Machine.Life` → `SimulatedMachine.Incarnation`, `Mishap` → `FaultType`, `Operator` → `SimulatedOperator`, `Report` → `ScenarioResult`, `Rig` → `DrillCluster`, `Saboteur` → `FaultScheduler`, `Seals` → `SealDetector`, `Setup` → `RandomScenario`, `Simulate` → `SimulateCommand`, `Tunings` → `ScaledTunings`, `Witness` → `PromiseMonitor` |
| verification/simulator/drills | `Crashes` → `CrashDrills`, `Drill.Play` → `Drill.SeededDrill`, `Jobs` → `DrillPrograms`, `Pieces` → `CheckpointFrames`, `Returns` → `RejoinDrills`, `Rewinds` → `RewindDrills`, `Snapshots` → `SnapshotDrills`, `Waste` → `EfficiencyDrills`, `Windows` → `RaceDrills` |
| verification/simulator/flaws | `Edit` → `SourceEdit` |
| verification/simulator/promises | `Differences` → `RowDiff`, `Observation.Harm` → `Observation.FaultSeverity`, `Observation.Struck` → `Observation.FaultInjected`, `Observation.Vanished` → `Observation.SnapshotMissing` |
| verification/simulator/world | `Pace` → `LatencyModel`, `SimulatedNetwork.Cut` → `SimulatedNetwork.LinkOutage`, `SimulatedNetwork.Fate` → `SimulatedNetwork.BlockedFrames` |
| workloads | `Clusters` → `ClusteredLinks`, `Dice` → `StatelessRandom`, `Generated` → `GeneratedRelation`, `Generated.Row` → `GeneratedRelation.RowGenerator`, `Generated.Rows` → `GeneratedRelation.RowAppender`, `Generated.Stretch` → `GeneratedRelation.RangeGenerator`, `Graphs` → `GraphRelations`, `Kind` → `GeneratorKind`, `MergerHistory.Slice` → `MergerHistory.CellRangeGenerator`, `Option` → `GeneratorOption`, `Recipe` → `GeneratorSpec`, `Sample` → `GeneratedSample`, `Universe` → `ParticleMembership` |
| workloads/direct | `Algorithm` → `DirectAlgorithm`, `Answer` → `OutputDigest`, `Answer.Tally` → `OutputDigest.Accumulator`, `Direct` → `DirectSolver`, `Ints` → `IntList`, `Membership` → `HaloMembership`, `Pairs` → `IntPairList`, `Relations` → `InputRelations`, `Solution` → `DirectSolution`, `UnionFind` → `UnionFindComponents` |

## A second reading

We listed every class beside the first sentence of its comment, and every word that occurs in the code. These classes still did
not say their job, or could be mistaken for something else (a *load*, a *pass* and a *view* each already mean one thing): `Powers`
→ `IntegerPowers`, `Lane` → `TrafficClass`, `Halt` → `FatalExit`, `Invitation` → `SignInLink`, `Ceilings` → `QueryLimitPolicy`,
`Heading` → `RelationSchema`, `Problem` → `ErrorResponse`, `Trend` → `ValueDirection`, `Renaming` → `StatementRenamer`, `Rounds` →
`RoundBasedRecursion`, `Strata` → `StratumRegistrar`, `Translation` → `LiteralTranslator`, `Lowering` → `RuleLowering`, `Trigger`
→ `ClauseTrigger`, `Names` → `NameLimit`, `Tuning` → `NodeTuning`, `Timings` → `HeartbeatSettings`, `Ranking` → `ValueRanking`,
`Concatenation` → `UnionAllOperator`, `TimeLeft` → `RemainingTimeEstimator`, `FullDisks` → `FullDiskExclusions`, `SlowHosts` →
`SlowHostDetector`, `Edits` → `CatalogueEdits`, `Inputs` → `InputFiles`, `Outputs` → `OutputFiles`, `Explanation` →
`QueryExplainer`, `LoadStats` → `StageUsage`, `PassProgress` → `ScanProgress`, `PhysicalPlanBuilder` → `ComponentsStageBuilder`,
`ClusterViews` → `ClusterResponses`, `QueryViews` → `QueryResponses`, `SourceSearch` → `ReplicaSearch`, `CatalogGc` →
`CatalogueGc`, `IndexCatalog` → `IndexCatalogue`, `Sighting` → `ProgressSample`, `Accusation` → `ForwardedSuspicion`, `Heard` →
`PeerStatus`.
