#nullable enable
using System;
using System.IO;
using System.Linq;
using System.Reflection;
using System.Text.Json;

namespace Kinetra.Tests
{
    /// <summary>Runs each public method of the test classes. The SDK has no test framework without a package.</summary>
    internal static class Program
    {
        /// <summary>The contents of clients/conformance/frames.json.</summary>
        public static JsonElement Cases { get; private set; }

        public static string PackageDirectory { get; private set; } = "";

        public static void AssertEqual<T>(T expected, T actual, string subject)
        {
            if (!Equals(expected, actual))
            {
                throw new InvalidOperationException($"{subject}: expected={expected}, actual={actual}");
            }
        }

        public static void AssertThrows<TException>(Action action, string subject) where TException : Exception
        {
            try
            {
                action();
            }
            catch (TException)
            {
                return;
            }
            throw new InvalidOperationException($"{subject}: expected a {typeof(TException).Name}");
        }

        private static int Main(string[] args)
        {
            PackageDirectory = args[0];
            Cases = JsonDocument.Parse(File.ReadAllText(args[1])).RootElement;
            int failedCount = 0;
            foreach (MethodInfo test in Assembly.GetExecutingAssembly().GetTypes()
                .Where(type => type.Name.EndsWith("Tests", StringComparison.Ordinal))
                .SelectMany(type => type.GetMethods(BindingFlags.Public | BindingFlags.Static)))
            {
                try
                {
                    test.Invoke(null, null);
                    Console.WriteLine($"passed {test.Name}");
                }
                catch (TargetInvocationException exception)
                {
                    Console.WriteLine($"FAILED {test.Name}: {exception.InnerException}");
                    failedCount++;
                }
            }
            return failedCount == 0 ? 0 : 1;
        }
    }
}
