#include "node/listing/list_input.h"

#include "input/file_status.h"
#include "input/listing/file_identity.h"
#include "input/listing/list_check.h"
#include "input/listing/settled_listing.h"
#include "input/tmpfs_contents.h"
#include "job/planning/known_files.h"
#include "node/listing/input_files.h"
#include "node/listing/job_lists.h"
#include "node/listing/known_set.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr int kListsAtOnce = 16;

// Whether a file is probably in the version before `generation`.
bool is_recalled(const ListedFile& file, const FileHistory::Recalled& past, uint64_t generation) {
  return past.generation < generation && past.stored_bytes == file.bytes && file.bytes > 0;
}

// Adds up the files that the node recalls, and returns the others.
Listing recall(NodeContext& node, const Listing& files, const pb::ListInput& request,
               pb::ListedInput::Recalled& recalled) {
  const std::shared_ptr<FileHistory> history = node.file_histories.open(request.secret());
  FileSum sum(request.secret());
  const auto recall_next = history->recall_each(files.reader());
  const Listing rest = files.select([&](const ListedFile& file) {
    const FileHistory::Recalled past = recall_next();
    if (!is_recalled(file, past, request.generation())) {
      if (past.generation < request.generation() && past.stored_bytes > 0 && recalled.resized().empty())
        recalled.set_resized(shortened(file.path));
      return true;
    }
    const bool has_text = past.text_bytes != FileHistory::kUnknown;
    if (!past.digest || !has_text) recalled.set_lacks_digests(true);
    sum.add(PieceDigest{0, file.bytes, past.digest.value_or(0), has_text ? past.text_bytes : file.bytes});
    return false;
  });
  *recalled.mutable_sum() = sum.entry();
  if (const auto marks = mark_known(files, rest, request.local())) *recalled.mutable_marks() = *marks;
  recalled.mutable_marks()->set_generation(request.generation());
  return rest;
}

pb::ListedInput summarize(const Listing& files) {
  pb::ListedInput listed;
  listed.set_unmatched(files.unmatched());
  listed.mutable_listing()->set_fingerprint(files.fingerprint());
  listed.mutable_listing()->set_changes(files.changes());
  return listed;
}

class Lister {
 public:
  Lister(NodeContext& node, uint64_t job, const pb::ListInput& request)
      : node_(node), request_(request), lists_(node, job, request.local()), held_(node.input_files.of(job)) {}

  pb::ListedInput witness() const {
    const Listing view = take_view();
    lists_.keep(node_.self.node, view);
    return summarize(view);
  }

  pb::ListedInput check() const {
    std::unique_lock lock(held_->mutex);
    std::optional<Listing> view = held_->value.view;
    lock.unlock();
    // The lister's own copy has the times of its folders.
    const std::optional<Listing> list = lists_.fetch(request_.check());
    if (!list) fail(Fault::kUnreachable, "the lister has lost the list of the job's files");
    if (!view) view = take_view();
    const ListCheck check = check_list(*list, *view, [this] { return take_view(); });
    if (check.has_copies && check.verdict == ListCheck::Verdict::kAgrees)
      lists_.keep(request_.check().node(), with_own_times(*list, *view));
    pb::ListedInput checked;
    checked.set_verdict(static_cast<pb::ListedInput::Verdict>(check.verdict));
    if (!check.has_copies) checked.mutable_listing()->set_changes(request_.check().changes());
    checked.set_differs_on(shortened(check.file));
    return checked;
  }

  pb::ListedInput compare() const {
    const auto cluster = node_.cluster.get();
    pb::ListedInput compared;
    if (request_.has_confirm()) compared.set_unrest(confirm());
    if (!compared.unrest().empty()) return compared;
    CommonFiles common(node_.store.scratch());
    const auto& lists = request_.lists();
    for (int first = 0; first < lists.size(); first += kListsAtOnce) {
      std::vector<std::optional<Listing>> files(std::min(kListsAtOnce, lists.size() - first));
      const auto listing_of = [&](size_t place) -> const auto& {
        return lists[first + static_cast<int>(place)];
      };
      Crew().share(files.size(), files.size(), [&](size_t place) {
        const pb::FileListing& listing = listing_of(place);
        files[place] = listing.node() == node_.self.node ? lists_.find(listing) : lists_.fetch(listing);
      });
      for (size_t place = 0; place < files.size(); ++place) {
        const uint32_t node = listing_of(place).node();
        if (!files[place])
          fail(Fault::kUnreachable, "cannot get the list of {}'s files", cluster->nodes.at(node).name);
        if (lists.size() > 1) common.add(node, *files[place]);
      }
    }
    const auto [needless, overlap] = common.finish();
    if (overlap) {
      fail(Fault::kBadInput,
           "nodes {} and {} would both read {:.300}; give each its own files with {{node}}, name one of them "
           "with --nodes, or use --shared",
           cluster->nodes.at(overlap->first).name, cluster->nodes.at(overlap->second).name, overlap->path);
    }
    compared.mutable_needless()->Assign(needless.begin(), needless.end());
    return compared;
  }

  pb::ListedInput list() const {
    const auto earlier = request_.has_earlier() ? lists_.find(request_.earlier()) : std::nullopt;
    Listing files = settle_listing([&] { return lists_.walk(request_.patterns()); }, earlier);
    pb::ListedInput listed = summarize(files);
    pb::FileListing& listing = *listed.mutable_listing();
    listing.set_node(node_.self.node);
    listing.add_holders(node_.self.node);
    listing.set_files(files.files());
    listing.set_megabytes(files.bytes() >> 20);
    listing.set_unchecked_lists(files.unchecked_lists());
    listing.set_names(shortened(files.describe()));
    listing.set_listed_ns(unix_ns());
    if (request_.local()) {
      files = identify(files, earlier, listed);
    } else {
      hold(&HeldInput::view, files);
      const Listing on_tmpfs = files_on_tmpfs(files);
      listing.set_tmpfs_fingerprint(on_tmpfs.fingerprint());
      for (const uint64_t sum : stripe_checksums(on_tmpfs)) listing.add_tmpfs_checksums(sum);
    }
    lists_.keep(node_.self.node, files);
    if (files.files() <= request_.most_sizes())
      files.for_each([&](const ListedFile& file) { listed.add_sizes(file.bytes); });
    if (const auto kept = node_.kept_hashes.find(request_.table(), request_.base_job()))
      listing.set_kept_keys(kept->header().totals().keys());
    if (!request_.secret().empty())
      hold(&HeldInput::rest, recall(node_, files, request_, *listed.mutable_recalled()));
    return listed;
  }

 private:
  void hold(std::optional<Listing> HeldInput::* which, const Listing& files) const {
    const std::lock_guard lock(held_->mutex);
    held_->value.*which = files;
  }

  std::string describe_loss() const { return node_.name + " has lost the list of its files"; }
  std::string describe_leaver(const std::string& path) const {
    return fmt::format("{} left {} while the files were listed", shortened(path), node_.name);
  }

  // Returns why the nodes must list again, if they must. A file that has changed throws, as for its reader.
  std::string confirm() const {
    const std::optional<Listing> files = lists_.find(request_.confirm());
    if (!files) return describe_loss();
    const Listing later = lists_.walk(request_.patterns());
    if (const std::string leaver = find_leaver(*files, later); !leaver.empty())
      return describe_leaver(leaver);
    files->join(later, [](const ListedFile* then, const ListedFile* now) {
      const auto state = [](const ListedFile& file) {
        return std::tie(file.bytes, file.modified_ns, file.changed_ns, file.etag);
      };
      if (then != nullptr && now != nullptr && state(*then) != state(*now)) refuse_changed(then->path);
    });
    return "";
  }

  Listing take_view() const {
    Listing view = lists_.walk(request_.patterns());
    hold(&HeldInput::view, view);
    return view;
  }

  Listing identify(const Listing& files, const std::optional<Listing>& earlier,
                   pb::ListedInput& listed) const {
    if (const std::string leaver = earlier ? find_leaver(*earlier, files) : ""; !leaver.empty())
      listed.set_unrest(describe_leaver(leaver));
    if (request_.has_earlier() && !earlier) listed.set_unrest(describe_loss());
    FileIdentifier identifier(files, request_.with_ends());
    Listing identified = files.derive([&](const TakeFile& take) {
      files.join(earlier.value_or(files), [&](const ListedFile* now, const ListedFile* then) {
        if (now == nullptr) return;
        ListedFile file = identifier.identify(*now);
        file.is_arrival = then == nullptr;
        take(file);
      });
    });
    listed.set_needs_ends(identifier.has_seen_fuse());
    return identified;
  }

  NodeContext& node_;
  const pb::ListInput& request_;
  JobLists lists_;
  std::shared_ptr<PerJob<HeldInput>::Locked> held_;
};

}  // namespace

pb::ListedInput list_input(NodeContext& node, uint64_t job, const pb::ListInput& request) {
  const Lister lister(node, job, request);
  if (request.as_witness()) return lister.witness();
  if (request.has_check()) return lister.check();
  if (request.lists().empty() && !request.has_confirm()) return lister.list();
  try {
    return lister.compare();
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable && error.fault() != Fault::kDisk) throw;
    pb::ListedInput failed;
    failed.set_unrest(fmt::format("{} {}", node.name, error.what()));
    return failed;
  }
}

}  // namespace prefixsort
