// The leader's commands about a job's input: listing it, sorting it and learning from it.

#include "base/disk_call.h"
#include "exchange/planning/training.h"
#include "node/listing/input_files.h"
#include "node/listing/list_input.h"
#include "node/node.h"
#include "node/origin/sorting.h"
#include "node/owner/owning.h"

namespace prefixsort {

void Node::sort(const Call& call, const pb::SortSplits& command, const std::shared_ptr<Task>& task) {
  const pb::FileName source = file_name(call->charge.job, pb::KIND_SOURCE, command.source());
  task->began_ms = steady_ms();
  const UsageLog::Work sorting = context_.accounts.usage().begin(source.job(), WorkPhase::kSorting);
  UsageLog::Work reading = context_.accounts.usage().begin(source.job(), WorkPhase::kReading);
  task->early_answer = [&] {
    reading.reset();
    answer(call, [&] { return context_.receipt(source); });
    copies_.post([=, this] { dial_origins(context_, source, *task); });
  };
  std::optional<Error> failure;
  try {
    sort_splits(context_, source.job(), command, *task);
  } catch (const std::exception& error) {
    failure.emplace(fault_of(error), error.what());
  }
  context_.open_sources.close(source, failure);
  if (task->is_answered()) return;
  failure ? call->refuse({failure->fault(), error_prefix_ + failure->what()}) : task->early_answer();
}

bool Node::route_command(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const uint64_t job = call->charge.job;
  switch (request->body_case()) {
    case pb::Request::kGetInventory:
      answer_inventory(call, request->get_inventory());
      return true;
    case pb::Request::kListInput:
      answer_on(listing_, call, [=, this] {
        // Listings of a mount that hangs must not use up the threads.
        std::optional<Workers::Waiting> waiting;
        if (hang_watch().hangs(Storage::kListing)) waiting.emplace();
        DiskCall::only_list_on_this_thread();
        return list_input(context_, job, request->list_input());
      });
      return true;
    case pb::Request::kSortSplits: {
      const pb::SortSplits& command = request->sort_splits();
      if (!command.early_plan().empty()) context_.plans.put(job, 0, command.early_plan());
      const auto task = context_.tasks.add_sort(job, command.source(), fits_beside(context_.limits, command));
      (task->is_beside || is_small_sort(context_.limits, command) ? small_sorting_ : sorting_)
          .post([=, this] { sort(call, request->sort_splits(), task); });
      return true;
    }
    case pb::Request::kDigestSplits:
      answer_on(sorting_, call, [=, this, task = context_.tasks.add(job)] {
        return digest_splits(context_, job, request->digest_splits(), *task);
      });
      return true;
    case pb::Request::kFindLoader:
      answer(call, [&] { return loaders_.find(request->find_loader()); });
      return true;
    case pb::Request::kGetDigests:
      answer(call, [&] { return digests_of_source(context_, job, request->get_digests()); });
      return true;
    case pb::Request::kSyncSource:
      context_.open_sources.when_closed(request->sync_source(), [=, this](const std::optional<Error>& error) {
        answer_on(syncing_, call, [=, this] {
          if (error) throw Error(*error);
          context_.store.sync_source(request->sync_source());
          return context_.receipt(request->sync_source());
        });
      });
      return true;
    case pb::Request::kTrainModels:
      answer_on(training_, call, [=, this, task = context_.tasks.add(job)] {
        const pb::FileName source = file_name(job, pb::KIND_SOURCE, request->train_models().source());
        const auto keys = context_.open_sources.keys_to_learn(source, *task);
        const SortMemory::Room room = context_.sort_memory.take_any([&] { task->check(); });
        const Limits& limits = context_.limits;
        const bool has_room = room.is_whole && !context_.is_overdrawn();
        return train_models(*keys, request->train_models(),
                            has_room ? limits.training_bytes : limits.training_beside_sort_bytes);
      });
      return true;
    default:
      return false;
  }
}

}  // namespace prefixsort
