#include "catalog/catalog.h"

#include <fmt/ranges.h>

#include "base/clock.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "catalog/etcd/absent_members.h"
#include "catalog/etcd/moved_members.h"
#include "catalog/keepers/descent.h"
#include "catalog/keepers/keeper.h"
#include "catalog/keepers/keeper_feed.h"
#include "catalog/keepers/recovery.h"
#include "catalog/number_file.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// What a term shares with its catalogue, which it may outlive.
struct Shared {
  explicit Shared(Catalog::Options given) : options(std::move(given)) {}

  // Most nodes never call etcd, so they never load the certificates.
  std::shared_ptr<EtcdAccess> etcd() {
    const auto cluster = options.cluster();
    const std::scoped_lock lock(mutex);
    if (!access || !access->matches(*cluster)) {
      access = std::make_shared<EtcdAccess>(*cluster, options.meter);
      access->preferred = options.self % access->addresses.size();
    }
    return access;
  }

  const Catalog::Options options;
  std::mutex mutex;
  std::shared_ptr<EtcdAccess> access;
  std::atomic<int> terms = 0;  // held or being won by this node
};

// If keepers are only added, one that has yet to start does not hold up the others.
std::vector<NodeId> keepers_within_reach(const keeper::Config& config, std::vector<NodeId> wanted,
                                         const KeeperHealth& health) {
  const NodeSet members = members_of(config);
  const auto is_late = [&](NodeId node) { return !members.contains(node) && !health.level.contains(node); };
  const size_t ready = wanted.size() - std::ranges::count_if(wanted, is_late);
  if (ready > members.size() && std::ranges::includes(NodeSet(wanted.begin(), wanted.end()), members))
    std::erase_if(wanted, is_late);
  return wanted;
}

// A local cluster's folder is restored whole.
HostCopy host_copy_for(const Catalog::Options& options) {
  const auto cluster = options.cluster();
  if (cluster->local || !options.lasting.has) return {};
  return {host_copy_file(*cluster, options.self), options.lasting.has};
}

class LeaderTerm final : public Catalog::Term {
 public:
  LeaderTerm(std::shared_ptr<Shared> shared, std::shared_ptr<EtcdAccess> access, std::unique_ptr<Lease> lease)
      : shared_(std::move(shared)),
        access_(std::move(access)),
        lease_(std::move(lease)),
        keepers_(shared_->options, *lease_),
        store_(*access_, *lease_) {
    ++shared_->terms;
  }
  ~LeaderTerm() override {
    lease_->end({});
    if (feed_) feed_->wake();
    --shared_->terms;
  }

  void begin(Founding own) {
    Recovered recovered =
        recover(keepers_, store_, *shared_->options.cluster(), own, shared_->options.lasting);
    records_ = std::move(recovered.records);
    config_ = recovered.config;
    *lineage_.mutable_gaps() = config_.gaps();
    lineage_.set_founding(config_.founding());
    head_ = recovered.head;
    epoch_ = head_.epoch;
    // What was found may never have reached a quorum. It must, under this epoch, before it is served.
    backlog_.emplace(store_, *lease_, head_);
    feed_ = std::make_unique<KeeperFeed>(keepers_, *access_, *backlog_, *lease_, recovered);
    feed_->await_quorum();
    // Nodes may not have been told of it either. That is waited for while they assemble.
    if (records_.empty()) feed_->settle(true);
    has_recalled_ = records_.empty();
    if (!has_recalled_) recall_thread_ = std::jthread([this, first = head_] { recall_old_leases(first); });
    config_thread_ = std::jthread([this] { maintain_config(); });
    feed_->await_watchers(recovered.head, recovered.config);
    EtcdClient etcd(*access_);
    lease_->announce(etcd, epoch_);
  }

  uint64_t epoch() const override { return epoch_; }
  Catalog::Records take_records() override { return std::move(records_); }
  std::string lineage() const override { return lineage_.SerializeAsString(); }
  bool holds() const override { return lease_->holds(); }
  void end(std::string_view reason) const override { lease_->end(reason); }
  std::function<bool()> proof() const override {
    return [this, is_proven = lease_->proof(), now_ms = boot_ms()] {
      return has_recalled_ && now_ms < feed_->trusted_until_ms() && is_proven();
    };
  }
  bool falters() const override { return lease_->falters(); }
  void require_room(uint64_t bytes) const override { feed_->require_room(bytes); }

  uint64_t write(const Catalog::Records& changes, Charge charge) override {
    std::unique_lock lock(write_mutex_);
    const uint64_t bytes = write_locked(changes, charge);
    await_watchers(lock);
    return bytes;
  }

  void write_ahead_of_etcd(const Catalog::Records& changes) override {
    std::unique_lock lock(write_mutex_);
    advance([&](Stamp next) {
      backlog_->add(next, changes);
      feed_->add(next, changes, {}, false);
      feed_->await_quorum();
      // etcd is then the further copy, and refuses a leader that only some keepers know to be deposed.
      if (!feed_->have_all_taken_last() || backlog_->is_long()) backlog_->flush();
    });
    await_watchers(lock);
  }

  uint64_t write_visible(const Catalog::Records& changes, Charge charge, bool replaces) override {
    std::unique_lock lock(write_mutex_);
    shown_until_ms_ = boot_ms() + trusted_ms(kUnsettledMs + read_lease_ms(keepers_.nodes()));
    is_of_job_ = charge.job != 0;
    const uint64_t bytes = write_locked(changes, charge, true);
    const Stamp write = head_;
    await_watchers(lock);
    if (replaces) feed_->recall_leases(write);
    return bytes;
  }

  void settle() override {
    feed_->settle(!is_of_job_);  // a job writes its report next
    shown_until_ms_ = INT64_MAX;
  }

  OpenedVersions take_opened() override { return feed_->take_opened(); }

  std::optional<Stamp> shown() const override {
    return has_recalled_ && boot_ms() < shown_until_ms_ ? std::optional(feed_->settled()) : std::nullopt;
  }

 private:
  uint64_t write_locked(const Catalog::Records& changes, Charge charge, bool is_visible = false) {
    uint64_t bytes = 0;
    advance([&](Stamp next) {
      bytes = backlog_->write(next, changes, charge);
      feed_->add(next, changes, charge, is_visible);
      feed_->await_quorum();
    });
    return bytes;
  }

  // A write that fails may or may not stand, so it ends the term.
  void advance(const std::function<void(Stamp next)>& write) {
    const Stamp next{epoch_, next_sequence(head_.sequence, unix_ms())};
    if (!holds()) fail(Fault::kStale, "this node no longer leads");
    try {
      write(next);
    } catch (const std::exception& error) {
      lease_->end(error.what());
      fail(Fault::kStale, "{}", error.what());
    }
    head_ = next;
  }

  // A config applies from its own write on.
  void write_config(keeper::Config config) {
    std::unique_lock lock(write_mutex_);
    const bool has_new_members = members_of(config) != members_of(config_);
    config_ = std::move(config);
    feed_->set_config(config_);
    write_locked({{kConfigKey, config_.SerializeAsString()}}, {});
    // A record of who is out must not wait, since it is what lets the rest restart.
    if (has_new_members) await_watchers(lock);
  }

  void await_watchers(std::unique_lock<std::mutex>& lock) {
    const Stamp write = head_;
    const keeper::Config config = config_;
    lock.unlock();
    feed_->await_watchers(write, config);
  }

  void recall_old_leases(Stamp first_write) try {
    feed_->recall_leases(first_write);
    feed_->settle(true);
    has_recalled_ = true;
  } catch (const std::exception& error) {
    lease_->end(error.what());
  }

  // Follows the cluster file's list of keepers, and records which are out.
  void maintain_config() {
    constexpr int64_t kLookGapMs = 1000;
    try {
      for (int64_t next_look_ms = 0; holds();) {
        const auto cluster = shared_->options.cluster();
        if (!access_->matches(*cluster)) fail(Fault::kStale, "etcd's members have changed");
        if (cluster->revision >= config_.file_revision())
          feed_->set_learners({cluster->keepers.begin(), cluster->keepers.end()});
        const KeeperHealth health = feed_->await_health();
        if (!health.failed.empty() && steady_ms() >= next_look_ms) {
          refuse_second_founding(keepers_, *cluster, config_);
          next_look_ms = steady_ms() + kLookGapMs;
        }
        while (auto next = next_config(config_, keepers_within_reach(config_, cluster->keepers, health),
                                       cluster->revision, health)) {
          write_config(std::move(*next));
          if (config_.rules_size() == 1) log_rule(config_.rules(0));
        }
      }
    } catch (const std::exception& error) {
      lease_->end(error.what());
    }
  }

  void log_rule(const keeper::Rule& rule) const {
    std::vector<std::string> names;
    for (const NodeId keeper : rule.required().empty() ? rule.keepers() : rule.required())
      names.push_back(keepers_.name(keeper));
    log("keepers_changed", "a write now needs {} of {}", rule.required().empty() ? "most" : "all",
        fmt::join(names, ", "));
  }

  std::shared_ptr<Shared> shared_;
  std::shared_ptr<EtcdAccess> access_;
  std::unique_ptr<Lease> lease_;
  KeeperGroup keepers_;
  uint64_t epoch_ = 0;
  Catalog::Records records_;
  std::mutex write_mutex_;
  EtcdStore store_;
  std::optional<EtcdBacklog> backlog_;
  Stamp head_;
  keeper::Config config_;
  keeper::Config lineage_;  // has only the founding and the gaps
  std::unique_ptr<KeeperFeed> feed_;
  std::atomic<bool> has_recalled_ = false;  // the leases from before this term
  std::atomic<int64_t> shown_until_ms_ = INT64_MAX;
  bool is_of_job_ = false;  // the last visible write
  std::jthread config_thread_;
  std::jthread recall_thread_;
};

}  // namespace

struct Catalog::State {
  explicit State(Options options)
      : keeper(std::make_shared<Keeper>(
            options.folder, options.self, gap_file(*options.cluster(), options.self),
            sequence_file(*options.cluster(), options.self), host_copy_for(options))),
        shared(std::make_shared<Shared>(std::move(options))) {
    if (const Founding founding = keeper->founding(); founding == served()) joined = founding;
    keeper->grants().set_nodes(shared->options.cluster()->nodes.size());
  }

  Founding served() const { return read_founding(served_file(*shared->options.cluster())); }

  // A key that this node left behind, in an earlier term or life, need not be waited out.
  bool is_left_over(const LeaderKey& key) const {
    return key.node == shared->options.self && shared->terms == 0;
  }

  // Returns whether that is news.
  bool note_obstacle(const std::optional<Error>& obstacle) {
    const std::scoped_lock lock(obstacle_mutex);
    const std::optional<Error> last = std::exchange(last_obstacle, obstacle);
    return obstacle && (!last || std::string_view(last->what()) != obstacle->what());
  }

  std::shared_ptr<Keeper> keeper;  // with the polls that are under way
  std::shared_ptr<Shared> shared;
  std::shared_ptr<ReadLease> read_lease =
      std::make_shared<ReadLease>(shared->options.self, static_cast<uint32_t>(random_id()) | 1);
  std::atomic<Founding> joined = kNoFounding;  // both the folder and the host are on record for it
  std::atomic<Founding> refused = kNoFounding;
  AbsentMembers absent_members;
  std::mutex campaign_mutex;
  int64_t rest_until_ms = 0;
  std::mutex obstacle_mutex;
  std::optional<Error> last_obstacle;
};

Catalog::Catalog(Options options) : state_(std::make_unique<State>(std::move(options))) {}

Catalog::~Catalog() = default;

std::optional<Catalog::Leader> Catalog::leader() {
  const auto access = state_->shared->etcd();
  EtcdClient etcd(*access);
  std::optional<LeaderKey> key;
  try {
    key = read_leader_key(etcd);
  } catch (const Error&) {
    std::optional<std::string> cause = explain_moved_members(*state_->shared->options.cluster());
    if (!cause) cause = state_->absent_members.explain(state_->shared->options);
    if (!cause) throw;
    state_->note_obstacle(Error(Fault::kUnreachable, *cause));
    throw Error(Fault::kUnreachable, *cause);
  }
  state_->absent_members.forget();
  if (!key || key->epoch == 0 || state_->is_left_over(*key)) return std::nullopt;
  state_->note_obstacle({});
  return Leader{key->node, key->epoch};
}

std::unique_ptr<Catalog::Term> Catalog::campaign() {
  State& state = *state_;
  const std::scoped_lock lock(state.campaign_mutex);
  if (steady_ms() < state.rest_until_ms) return nullptr;
  const auto access = state.shared->etcd();
  EtcdClient etcd(*access);
  std::optional<int64_t> won_ms;
  try {
    const std::optional<LeaderKey> key = read_leader_key(etcd);
    if (key && !state.is_left_over(*key)) return nullptr;
    auto lease = Lease::acquire(*access, etcd, state.shared->options.self, key);
    if (!lease) return nullptr;
    won_ms = steady_ms();
    auto term = std::make_unique<LeaderTerm>(state.shared, access, std::move(lease));
    term->begin(state.keeper->founding());
    state.note_obstacle({});
    return term;
  } catch (const Error& error) {
    // A node that reaches etcd but not the keepers must leave the key to others half of the time.
    if (won_ms) state.rest_until_ms = 2 * steady_ms() - *won_ms;
    if (state.note_obstacle(error)) log("cannot_lead", "{}", error.what());
    return nullptr;
  }
}

uint64_t Catalog::scrub() { return state_->keeper->scrub(); }

bool Catalog::has_joined(const std::string& lineage) const {
  return parse_config(lineage).founding() == state_->joined;
}

bool Catalog::has_joined_any() const { return state_->joined != kNoFounding; }

void Catalog::join(const std::string& lineage) {
  if (has_joined(lineage)) return;
  const Options& options = state_->shared->options;
  const Founding founding = parse_config(lineage).founding();
  if (!state_->keeper->join(founding)) {
    const std::string cause = fmt::format("{} belongs to another catalogue, and is not used: {}",
                                          options.folder.parent_path().string(), kForeignFolderAdvice);
    if (state_->refused.exchange(founding) != founding) write_log("foreign_folder", cause);
    throw Error(Fault::kFailed, cause);
  }
  try {
    if (state_->served() != founding) write_number_file(served_file(*options.cluster()), founding, 0644);
  } catch (const Error& error) {
    log("founding_not_noted", "{}", error.what());  // any other keeper's host will do
  }
  state_->joined = founding;
}

void Catalog::keep_if_given_up(const std::string& lineage) {
  if (parse_config(lineage).gaps_size() > 0) state_->keeper->keep_if_given_up(lineage);
}

void Catalog::forget_obstacle() { state_->note_obstacle({}); }

std::optional<Error> Catalog::obstacle() const {
  const std::scoped_lock lock(state_->obstacle_mutex);
  return state_->last_obstacle;
}

std::string Catalog::serve_peer(std::string_view request) {
  keeper::Request message;
  if (!message.ParseFromArray(request.data(), static_cast<int>(request.size())))
    fail(Fault::kCorrupt, "a request to the catalogue's keeper does not parse");
  if (message.poll().has_recall())
    return state_->read_lease->recall(to_stamp(message.poll().recall()), boot_ms()).SerializeAsString();
  if (Keeper& own = *state_->keeper; message.poll().has_reader()) {
    // No leader tells a keeper that has been replaced of later writes.
    const Options& options = state_->shared->options;
    if (message.founding() != own.founding() ||
        std::ranges::count(options.cluster()->keepers, options.self) == 0)
      return {};
    if (message.poll().wants_log_head())
      return own.grants().say_log_head(own.watch().state(boot_ms())).SerializeAsString();
    std::vector<Opening> opened;
    for (const keeper::Opened& one : message.poll().opens()) opened.push_back({one.job(), one.reader()});
    return own.grants()
        .serve(message.poll().reader(), own.watch().state(boot_ms()), boot_ms(), opened)
        .SerializeAsString();
  }
  if (message.has_poll()) return state_->keeper->watch().serve(message, boot_ms()).SerializeAsString();
  keeper::Answer answer = state_->keeper->serve(message);
  if (answer.standing() != keeper::SOUND) answer.set_served(state_->served());
  return answer.SerializeAsString();
}

bool Catalog::is_poll(std::string_view request) {
  constexpr size_t kMostBytes = 4096;
  keeper::Request message;
  return request.size() <= kMostBytes &&
         message.ParseFromArray(request.data(), static_cast<int>(request.size())) && message.has_poll();
}

void Catalog::poll_keepers() {
  const int64_t sent_ms = boot_ms();
  const auto poll = [&](const KeeperWatch::Round& round, const auto& asker) {
    for (const NodeId peer : round.keepers) {
      state_->shared->options.call_peer(peer, round.request.SerializeAsString(), {}, [=](const Reply& reply) {
        if (keeper::Answer answer; !reply.error && answer.ParseFromString(reply.body))
          asker->note_answer(peer, answer, sent_ms, boot_ms());
      });
    }
  };
  const std::shared_ptr<KeeperWatch> watch(state_->keeper, &state_->keeper->watch());
  poll(watch->next_round(sent_ms), watch);
  const auto cluster = state_->shared->options.cluster();
  state_->keeper->grants().set_nodes(cluster->nodes.size());
  KeeperWatch::Round renewal =
      state_->read_lease->next_round(cluster->keepers, cluster->nodes.size(), sent_ms);
  renewal.request.set_founding(state_->keeper->founding());
  poll(renewal, state_->read_lease);
}

bool Catalog::is_current(Stamp stamp) {
  return state_->read_lease->covers(stamp, boot_ms(), clock_doubted_ms);
}

void Catalog::refresh(KeeperSnapshot& snapshot, const std::function<bool(std::string_view)>& wanted) {
  if (snapshot.config.empty() || !state_->keeper->grants().shows(snapshot))
    snapshot = state_->keeper->snapshot(wanted);
}

void Catalog::ask_for_log_head(const std::function<void(NodeId, const std::string&)>& on_answer) {
  keeper::Request request;
  request.set_founding(state_->keeper->founding());
  request.mutable_poll()->mutable_reader();
  request.mutable_poll()->set_wants_log_head(true);
  const Options& options = state_->shared->options;
  for (const auto cluster = options.cluster(); const NodeId keeper : cluster->keepers) {
    options.call_peer(keeper, request.SerializeAsString(), {}, [=](const Reply& reply) {
      if (!reply.error) on_answer(keeper, reply.body);
    });
  }
}

void Catalog::confirm(const KeeperSnapshot& snapshot, const std::set<Opening>& opened) {
  constexpr int64_t kAnswerMs = 1000;
  keeper::Request request;
  request.set_founding(state_->keeper->founding());
  request.mutable_poll()->mutable_reader();
  for (const auto [job, reader] : opened) {
    keeper::Opened& one = *request.mutable_poll()->add_opens();
    one.set_job(job);
    one.set_reader(reader);
  }
  const auto vouch = std::bind_front(vouch_for, std::cref(snapshot));
  const KeeperGroup keepers(state_->shared->options);
  if (!vouch(keepers.ask_all(members_of(parse_config(snapshot.config)), request, vouch, kAnswerMs)))
    fail(Fault::kUnreachable, "too few keepers vouch for this one's records");
}

}  // namespace prefixsort
