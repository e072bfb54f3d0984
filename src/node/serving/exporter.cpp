#include "node/serving/exporter.h"

#include <numeric>

#include "backup/chain.h"
#include "backup/index.h"
#include "backup/write_span.h"
#include "base/disk_call.h"
#include "base/log.h"
#include "export/draft_folder.h"
#include "export/shared_draft.h"
#include "node/serving/root_steps.h"
#include "protocol/ids.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

std::string read_note(const SharedDraft& draft, const std::string& name) {
  const InputFile note = draft.open_note(name);
  const DiskCall call(Storage::kOutput);
  return note.read_at(0, note.size());
}

ExportFormat format_of(const pb::ExportStep& step) { return static_cast<ExportFormat>(step.format()); }

std::string part_name(const pb::ExportStep& step, uint64_t number) {
  return part_file_name(format_of(step), number, step.parts());
}

// The note of a part's totals, which is written last.
std::string receipt_name(const pb::ExportStep& step, uint64_t number) {
  return part_name(step, number) + ".totals";
}

Ids begin(const SharedDraft& draft, const pb::ExportStep& step) {
  const std::set<std::string> names = draft.begin();
  Ids finished;
  for (uint64_t number = 0; number < step.parts(); ++number) {
    const std::string name = part_name(step, number);
    if (names.contains(name) && names.contains(receipt_name(step, number)) &&
        (format_of(step) != ExportFormat::kZipNum || names.contains(rows_name(name))))
      finished.push_back(number);
  }
  if (finished.size() < step.parts() && draft.is_published()) refuse_occupied(step.target());
  return finished;
}

void write(ClusterClient& client, const SharedDraft& draft, const pb::ExportStep& step,
           const std::function<void()>& check) {
  const pb::ExportStep::Part& part = step.part();
  TableSet tables(client, part.table(), part.tables());
  const Bounds bounds = Bounds::of_message(part.bounds());
  Slices slices;
  for (const pb::ExportStep::Span& span : part.spans())
    slices.push_back({slices.size(), span.begin(), span.end()});
  PartWriter writer(draft, format_of(step), part_name(step, part.number()));
  const Totals totals =
      write_part(tables, {slices, {bounds.from, bounds.to}}, writer, [&](uint64_t) { check(); });
  write_whole(draft.create_note(receipt_name(step, part.number())), to_message(totals).SerializeAsString());
  log("exported", "part {} of {}", part.number(), step.target());
}

struct HeldBack : Error {
  HeldBack() : Error(Fault::kFailed, "the takedowns have changed") {}
};

void check_takedowns(ClusterClient& client, const pb::ExportStep& step) {
  for (const pb::TableView& checked : step.checked()) {
    TakedownWatch watch(client, checked, {}, [] {});
    if (watch.changed_by_now() || (!checked.tables().empty() && !watch.covers_its_tables())) throw HeldBack();
  }
}

void check_and_publish(const SharedDraft& draft, const pb::ExportStep& step,
                       const std::function<void()>& check) {
  constexpr size_t kReadsAtOnce = 16;
  std::vector<Totals> written(step.parts());
  Crew().share(written.size(), kReadsAtOnce, [&](size_t number) {
    written[number] = to_totals(parse<pb::Totals>(read_note(draft, receipt_name(step, number))));
  });
  check_totals(written, step.publish());
  std::vector<std::string> files;
  files.reserve(step.parts());
  for (uint64_t number = 0; number < step.parts(); ++number) files.push_back(part_name(step, number));
  if (format_of(step) == ExportFormat::kZipNum) {
    write_zipnum_index(draft, step.parts());
    files.insert(files.end(), {kZipNumLocations, kZipNumIndex});
  }
  draft.publish(files, check);
}

// Another node may have done it, before or meanwhile, without the client hearing so. If the client has gone,
// the notes stay, and show its next try that the target is its own. So no client may hear of success while
// they stay.
void publish(const SharedDraft& draft, const std::function<void()>& try_to_publish,
             const std::function<void()>& check_client) {
  try {
    if (!draft.is_published()) try_to_publish();
  } catch (const std::exception&) {
    if (!draft.is_published()) throw;
  }
  check_client();
  try {
    draft.clear();
  } catch (const std::exception& error) {
    log("export_draft_left", "{}", error.what());
    if (draft.may_be_found())
      fail(Fault::kFailed, "all files are there, but the export's notes cannot be removed: {}", error.what());
  }
}

bool takes_slot(const pb::ExportStep& step) { return step.has_part() || step.has_publish(); }

const std::string& path_of(const pb::Request& request) {
  if (request.has_export_step()) return request.export_step().root().path();
  return request.root_step().has_target() ? request.root_step().target() : request.root_step().root();
}

}  // namespace

Exporter::Exporter(NodeContext& node)
    : node_(node), workers_(node.cluster.get()->output_roots, export_slots(*node.cluster.get())) {}

void Exporter::serve(const std::shared_ptr<const pb::Request>& request,
                     const std::shared_ptr<Incoming>& call) {
  const auto check = [call] {
    if (call->connection.expired()) fail(Fault::kCancelled, "the client has gone");
  };
  const auto backup = std::make_shared<pb::BackupStep>(parse<pb::BackupStep>(request->backup_step()));
  const auto work = [=, this] {
    check();
    const Roots roots(node_.cluster.get()->output_roots, "output");
    try {
      if (request->root_step().has_target() && request->root_step().action() == pb::RootStep::PUT_MARK)
        check_spares_backups(request->root_step().target(), {roots});
      if (request->has_backup_step()) return run(roots, *backup, check).SerializeAsString();
      return request->has_root_step() ? run_root_step(roots, request->root_step()).SerializeAsString()
                                      : run(roots, request->export_step(), check).SerializeAsString();
    } catch (const HeldBack&) {
      pb::ExportHeldBack reply;
      reply.set_by_takedowns(true);
      return reply.SerializeAsString();
    } catch (const std::filesystem::filesystem_error& error) {
      fail(Fault::kDisk, "{}", error.what());  // this machine's own trouble, such as a barred mount point
    }
  };
  workers_.post(request->has_backup_step() ? backup->place() + "/" : path_of(*request),
                takes_slot(request->export_step()) || backup->has_span() || backup->has_check(),
                [=, this] { answer_or_refuse(*call, work, node_.name + ": "); });
}

pb::IdSet Exporter::run(const Roots& roots, const pb::ExportStep& step, const std::function<void()>& check) {
  check_identity(roots, step.target(), step.root());
  const std::shared_ptr<void> slot = takes_slot(step) ? workers_.take_slot(check) : nullptr;
  uint64_t text_bytes = step.publish().totals().bytes();
  for (const pb::RangeView& range : step.part().table().ranges()) text_bytes += range.totals().bytes();
  for (const pb::TableView& table : step.part().tables())
    for (const pb::RangeView& range : table.ranges()) text_bytes += range.totals().bytes();
  const auto draft = SharedDraft::open(step.target(), fmt::format("{:016x}", step.id()), roots,
                                       {node_.store.scratch(), text_bytes});
  const auto last_check = [&] { check_takedowns(*client(), step); };
  // Both steps then answer that no part is needed.
  if (const auto earlier = step.has_part() ? std::nullopt : draft->find_earlier_try()) {
    if (step.has_publish())
      publish(*earlier->draft, [&] { earlier->draft->publish(earlier->files, last_check); }, check);
    if (step.has_withdraw()) earlier->draft->withdraw();
    Ids all(step.parts());
    std::iota(all.begin(), all.end(), 0);
    return to_id_set(all);
  }
  if (step.has_begin()) return to_id_set(begin(*draft, step));
  if (step.has_part()) write(*client(), *draft, step, check);
  if (step.has_publish()) publish(*draft, [&] { check_and_publish(*draft, step, last_check); }, check);
  if (step.has_withdraw()) draft->withdraw();
  return {};
}

pb::BackupReply Exporter::run(const Roots& roots, const pb::BackupStep& step,
                              const std::function<void()>& check) {
  const bool writes = step.has_root() || step.has_span() || step.has_publish();
  if (writes && !step.will_check())
    fail(Fault::kBadInput, "this client is too old to make a backup; upgrade it");
  const auto check_mount = [&] {
    if (writes) check_identity(roots, Path(step.place()) / BackupPlace::kFiles, step.root());
  };
  check_mount();
  const Roots inputs(node_.cluster.get()->input_roots);
  const bool is_input = !writes && (step.restores() || inputs.root_of(step.place() + "/"));
  const BackupPlace place(step.place(),
                          {is_input ? inputs : roots, node_.store.scratch(), Storage::kOutput, check});
  pb::BackupReply reply = [&] {
    if (step.has_read()) return read_backup(place, step.read());
    if (step.has_survey()) return survey_backup(place, step.survey());
    if (step.has_check()) return check_chain(place, step.check());
    if (step.has_publish()) return publish_backup(place, step.publish());
    if (!step.has_span()) return read_backup_index(place);
    const std::shared_ptr<void> slot = workers_.take_slot(check);
    return write_span({*client(), Draft(node_.store.draft_path()).path(),
                       std::bind_front(&Store::open_keys, &node_.store), node_.chain_turns},
                      place, step.span());
  }();
  check_mount();
  reply.set_task(step.task());
  if (step.list()) reply.set_place(place.path());
  return reply;
}

std::shared_ptr<ClusterClient> Exporter::client() {
  constexpr uint32_t kBatchBytes = 512 << 10;
  constexpr uint64_t kLeastMergeBytes = 6 << 20;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<ClusterClient> client = client_.lock();
  if (client) return client;
  const auto cluster = node_.cluster.get();
  const auto merge_bytes = static_cast<int64_t>(std::max(cluster->memory_bytes / 16, kLeastMergeBytes));
  client_ = client =
      std::make_shared<ClusterClient>(*cluster, std::make_shared<ReadBudget>(kBatchBytes, merge_bytes));
  return client;
}

}  // namespace prefixsort
