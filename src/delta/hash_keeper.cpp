#include "delta/hash_keeper.h"

#include "base/log.h"

namespace prefixsort {
namespace {

void remove_quietly(const Path& path) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
}

}  // namespace

HashKeeper::HashKeeper(Options options) : options_(std::move(options)) {
  std::error_code none_yet;
  for (const auto& entry : std::filesystem::directory_iterator(options_.folder, none_yet)) {
    try {
      const pb::KeptHeader header = KeptHashes(entry.path()).header();
      if (entry.path() != path_of(header.table())) fail(Fault::kCorrupt, "it is a draft");
      jobs_[header.table()] = header.job();
    } catch (const std::exception&) {
      remove_quietly(entry.path());
    }
  }
}

Path HashKeeper::path_of(uint64_t table) const { return options_.folder / fmt::format("{:x}", table); }

std::shared_ptr<const KeptHashes> HashKeeper::find(uint64_t table, uint64_t job) {
  if (job == 0) return nullptr;
  std::unique_lock lock(mutex_);
  written_.wait_for(lock, std::chrono::seconds(3), [&] { return !writing_.contains(table); });
  if (!jobs_.contains(table)) return nullptr;
  lock.unlock();
  try {
    auto kept = std::make_shared<const KeptHashes>(path_of(table));
    return kept->header().job() == job ? kept : nullptr;
  } catch (const std::exception& error) {
    log("hashes_not_used", "{}", error.what());
    return nullptr;
  }
}

void HashKeeper::discard(uint64_t table) {
  remove_quietly(path_of(table));
  const std::lock_guard lock(mutex_);
  jobs_.erase(table);
}

void HashKeeper::hold(uint64_t job, Source source) {
  const std::lock_guard lock(mutex_);
  held_.insert_or_assign(job, std::move(source));
}

void HashKeeper::end_job(uint64_t job, bool committed, const Plan* plan) {
  const std::lock_guard lock(mutex_);
  auto held = held_.extract(job);
  if (!held || !committed) return;
  const auto source = std::make_shared<const Source>(std::move(held.mapped()));
  pb::KeptHeader header;
  header.set_job(job);
  if (plan != nullptr) {
    header.set_splitters(plan->splitters.stored());
    header.set_secret(plan->secret);
  }
  writing_.insert(source->table);
  writer_.post([=, this] {
    const auto reserved_bytes = static_cast<int64_t>(2 * options_.budget.merge_bytes);
    options_.budget.free_bytes -= reserved_bytes;
    try {
      write(*source, header);
    } catch (const std::exception& error) {
      log("hashes_not_kept", "{}", error.what());
      remove_quietly(draft_path());
      discard(source->table);
    }
    options_.budget.free_bytes += reserved_bytes;
    const std::lock_guard done(mutex_);
    writing_.erase(writing_.find(source->table));
    written_.notify_all();
  });
}

void HashKeeper::write(const Source& source, pb::KeptHeader header) {
  const uint64_t job = header.job();
  const Path path = path_of(source.table);
  Totals totals = source.totals;
  std::optional<KeptHashes> earlier;
  if (source.earlier_job != 0) {
    if (!std::filesystem::exists(path)) return;
    header = earlier.emplace(path).header();
    if (header.job() != source.earlier_job) return discard(source.table);
    header.set_job(job);
    if (source.extends) totals += to_totals(header.totals());
  }
  const bool appends = earlier && !earlier->is_worn();
  const Path draft = draft_path();
  if (appends) std::filesystem::rename(path, draft);
  discard(source.table);
  // Short keys are not worth their hashes, and the room to sort these keys again comes first.
  const uint64_t bytes = totals.keys * sizeof(Hash128);
  if (header.secret().empty() || totals.bytes <= 2 * bytes ||
      std::filesystem::space(options_.folder.parent_path()).available < source.totals.bytes + bytes)
    return remove_quietly(draft);
  header.set_table(source.table);
  *header.mutable_totals() = to_message(totals);
  std::filesystem::create_directory(options_.folder);
  const auto check = [&] {
    if (is_stopping_) fail(Fault::kCancelled, "the node is stopping");
  };
  if (appends) {
    append_kept_hashes(*earlier, source.runs, header, draft, check);
  } else {
    write_kept_hashes(earlier ? &*earlier : nullptr, source.runs, header, options_.create(draft), check,
                      options_.budget.merge_bytes);
  }
  std::filesystem::rename(draft, path);
  const std::lock_guard lock(mutex_);
  jobs_[source.table] = job;
}

void HashKeeper::forget_all_but(std::span<const uint64_t> jobs) {
  const std::lock_guard lock(mutex_);
  std::erase_if(held_, [&](const auto& held) { return std::ranges::count(jobs, held.first) == 0; });
}

std::optional<uint64_t> HashKeeper::next_in_doubt(const std::function<bool(uint64_t job)>& stores_any) {
  const std::lock_guard lock(mutex_);
  for (size_t left = jobs_.size(); left > 0; --left) {
    const auto next = jobs_.upper_bound(doubted_table_);
    const auto [table, job] = next == jobs_.end() ? *jobs_.begin() : *next;
    doubted_table_ = table;
    if (!stores_any(job)) return job;
  }
  return std::nullopt;
}

void HashKeeper::drop_version(uint64_t job) {
  writer_.post([=, this] {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find(jobs_, job, [](const auto& kept) { return kept.second; });
    if (found == jobs_.end()) return;
    const uint64_t table = found->first;
    lock.unlock();
    discard(table);
  });
}

}  // namespace prefixsort
