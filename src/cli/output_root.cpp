#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/exporting/output_roots.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

struct RootOptions {
  std::string root;
  std::string node;
  bool json = false;
};

void set(const ClusterFile& cluster, const RootOptions& options) {
  ClusterClient client(cluster);
  const std::string path =
      is_s3_url(options.root) ? options.root : std::filesystem::absolute(options.root).string();
  const auto [root, nodes] = set_output_root(client, path, options.node);
  tell("recorded the output root {}, which {} of {} see", root.path(), nodes.size(),
       format_count(cluster.nodes.size(), "node"));
}

void list(const ClusterFile& cluster, const RootOptions& options) {
  ClusterClient client(cluster);
  const Json json = output_roots_json(list_output_roots(client));
  if (options.json) return write_to_output(to_text(json));
  std::vector<std::vector<std::string>> rows = {{"ROOT", "IDENTITY", "RECORDED"}};
  for (const Json& one : json["output_roots"])
    rows.push_back({one["root"], one["identity"], format_time(one["recorded_unix_ms"])});
  write_to_output(format_columns("<<<", rows));
}

void define_output_root(CLI::App& program) {
  auto options = std::make_shared<RootOptions>();
  CLI::App& group = *program.add_subcommand("output-root", "Say which storage is meant by an output root");
  group.require_subcommand(1);

  CLI::App& setting =
      *group.add_subcommand("set", "Give a root a new identity, as after it was moved or emptied");
  setting.add_option("root", options->root, "The folder or s3:// prefix")->required()->type_name("ROOT");
  setting.add_option("--node", options->node, "A node that sees the right one (default: all must agree)")
      ->type_name("NODE");
  setting.callback([options, load_cluster = add_cluster_option(setting)] { set(load_cluster(), *options); });

  CLI::App& listing = *group.add_subcommand("list", "List the roots that have an identity");
  listing.add_flag("--json", options->json, "Print JSON");
  listing.callback([options, load_cluster = add_cluster_option(listing)] { list(load_cluster(), *options); });
}

const Command output_root_command(define_output_root);

}  // namespace
}  // namespace prefixsort
