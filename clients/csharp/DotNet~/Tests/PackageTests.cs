#nullable enable
using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text.RegularExpressions;
using static Kinetra.Tests.Program;

namespace Kinetra.Tests
{
    internal static class PackageTests
    {
        /// <summary>Unity ignores an asset of an installed package that has no .meta file.</summary>
        public static void HasOneMetaFileForEachAsset()
        {
            List<string> paths = ListVisiblePaths(PackageDirectory).Order(StringComparer.Ordinal).ToList();
            ILookup<bool, string> pathsByIsMeta = paths.ToLookup(path => path.EndsWith(".meta", StringComparison.Ordinal));
            var unmatchedPaths = new HashSet<string>(pathsByIsMeta[true]);
            unmatchedPaths.SymmetricExceptWith(pathsByIsMeta[false].Select(path => $"{path}.meta"));
            AssertEqual("", string.Join(" ", unmatchedPaths), "missing or orphaned .meta files");
            IEnumerable<string> guids = pathsByIsMeta[true].Select(path => Regex.Match(File.ReadAllText(path), "guid: [0-9a-f]{32}\n").Value);
            AssertEqual(pathsByIsMeta[true].Count(), guids.Where(guid => guid != "").Distinct().Count(), "distinct GUIDs");
        }

        private static IEnumerable<string> ListVisiblePaths(string directory) =>
            Directory.EnumerateFileSystemEntries(directory)
                .Where(path => !Path.GetFileName(path).StartsWith('.') && !path.EndsWith('~'))
                .SelectMany(path => Directory.Exists(path) ? ListVisiblePaths(path).Append(path) : new[] { path });
    }
}
